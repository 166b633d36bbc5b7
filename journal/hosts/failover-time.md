# Failover time: the route lease runs out during failure detection

## Problem

A restart may take 10 s. It took 6.7 to 7.7 s after one crash, and 8.7 to 10.9 s when `faults` cut off a zone on a
saturated machine ([runs](../testing/fault-matrix.md)). A build that logged each step ran that partition alone: the hosts and VMs
of `faults`, 20 s of warm-up, and zone b cut off for 16 s. The table has the median and the maximum of 37 VMs, in
seconds since the last contact, which is taken to be 4 s before the first eviction.

| Step | Before, seed 3 | After, seed 3 |
|---|---|---|
| The leader suspects the owner and has reached a majority | 1.5, 3.6 | 2.0, 2.6 |
| Eviction | 4.4, 5.1 | 4.5, 5.4 |
| New owner has the address | 4.5, 5.1 | 4.8, 5.9 |
| Disk attached | 4.5, 5.2 | 5.1, 6.4 |
| Old leases expired | 7.6, 8.3 | 5.3, 6.4 |
| Guest booted | 8.0, 9.9 | 5.4, 6.6 |

The guess that placement or the start of the guest was slow was wrong: together they take 0.1 s, so preparing a target
gains nothing. Two fixed waits in series are 7.15 s. The boot's commit then took up to 1.3 s, at a time when disk repair and
standby uploads saturate the machine.

## Options

| Option | Assessment |
|---|---|
| A shorter failure timeout or lease | Takes the margin from a 2 s freeze, and from late heartbeats under overload. Not built. |
| Boot once every gateway has acknowledged the new epoch | Gains up to 3.15 s, but nothing while a gateway is down or in the lost zone. The voters that know the gateways are being replaced at that moment, so it needs a new proof. Not built. |
| Each voter stops vouching when it suspects the owner | No commit, but a voter may vouch again just before the eviction commits, and safety would rest on liveness. Not built. |
| **Commit a suspension in the address group** | The existing proof applies, with the suspension in place of the change of owner. Chosen. |

The address group's leader commits `Suspend` once a majority has lost the owner for 1.5 s. No replica vouches for that
record. If the release of the address is the very next change, the leader passes the suspension's age to the new owner,
which waits only for the rest of the 3.15 s. In every other case the wait is complete.

Any replica that hears the owner commits `Resume`. Leaving that to the leader would let one broken link take a
healthy VM off the network. The last lease lasts until 4 s of silence or more, so an owner that is not evicted has no gap.

**Cost:** two commits per VM of a host that is falsely suspected by a majority. If `Resume` then takes longer than the
rest of the lease, the gateways hold that VM's packets until it commits.

The confirmation of a failure also changed. It waited 500 ms for a dead voter whenever another one's timeout was a
moment late; it now polls each voter separately. That was not measured by itself. The median eviction did not clearly move.

## Results

Slowest first reply, alternating, each run on 8 cores of a shared 32-core machine at low priority and a load of 50 to 140.

| Seed | Before | After |
|---|---|---|
| 3 | **10.1 s, failed** | 6.2 s |
| 4 | 9.1 s | 5.5 s |
| 5 | 8.5 s | 6.0 s |

Three earlier runs of the old code do not count: one passed without the step log, and two were stopped because a
drill of higher priority had starved them.

The unchanged `faults`, on the same cores:

| Commit | Seed | One host | Zone | Verdict |
|---|---|---|---|---|
| Before a rebase onto 873e9ae | 1101 | 4.5 to 6.8 s | 5.3 to **22.1 s** | **Failed** the restart limit, and the pause limit with 281 ms; no violation |
| d5b3867 | 1101 | 4.3 to 5.1 s | 4.2 to 5.3 s | Passed |
| 2ec75f8 | 1102 | 4.4 to 5.3 s | 4.4 to 5.9 s | Passed |

The failed run shared the machine with a timed drill of higher priority throughout. Disk repair was 100 s behind, and
writers had begun to drop the replicas of one live host 3 s before the partition. The slow VMs that were traced had a
disk replica there, and booted as soon as it was dropped, which takes 10 s if its host sends heartbeats. Why that
host's replicas stalled was not traced. **A stalled replica on a live host thus still breaks the limit.**

`TestRouteLeaseExpiresDuringFailureTimeout` fails if the age is overstated by 0.7 s, and if replicas vouch for a
suspended record. The [model](../testing/model-checking.md) has the same variant. 400 simulation seeds from 31000 passed, and at
40ae661 another 400 from 52000.
