# Making a stale owner attempt a write

## Problem

`TestDrillFencesStaleOwners` failed in CI with 255 stale packets and no stale write rejected. Every promise held, but the run
had not exercised the replicas' fence. A drill that only freezes one owner for 12 s reproduced it in 1 of 20 runs.

The `stale-instance` failpoint kept the guest running, but not its block device, which ended at the first sign of a later epoch.
If that sign was the rejected probe of a read, or the disk record, every write failed on the owner and none reached a replica.

## Options

| Option | Runs without a rejection | Result |
|---|---|---|
| Count the writes that fail on the owner (ab8ed3a) | 0 of 60 | Withdrawn: the test then passed with the replicas' fence removed |
| The failpoint keeps the device until a replica rejects a write (57090ab) | 6 of 100 | No better, and a simulation test failed |
| The same, but reads fail and acknowledged batches are sent again (eb097d3) | 0 of 300 | Kept |

The second option left rejected reads pending. The estimate was that this would matter in 0.1% of runs, but a guest executes
each connection's commands in order, so pending reads blocked every write. It also missed a third path: the remote replicas
had acknowledged the batch before the freeze and were not asked again. Independent reviews by models found the faults of both
options, and the second review wrote the third.

A held device never builds a second batch with the same stamp: a rejected write ends it, and probes do not advance the chain.
It sends only what an owner that had not yet learned of the later epoch could send. Without failpoints nothing changes.
The test is unchanged. With the fence removed for batches with blocks, it failed at 57090ab.
