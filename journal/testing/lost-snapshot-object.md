# A lost object of a snapshot was repaired in one run of 24

**Found by** `TestStatusReportsALostObjectOfASnapshot`, which failed in CI and passed elsewhere at the same commit: an hour after the loss, the status had no problem.

**Wrong guess.** The hourly scrub has a phase that depends on the VM's ID, so its step might have come too late. The latest step and the 10 s before a report fit into the test's limit.

**Cause.** With [schedules](replay-in-ci.md), 2 of 51 runs failed, and the log of one showed the snapshot's pin on the later checkpoint: evac had repaired it. Each hour lists all objects and reads a 24th of them.
Only a failed read named the object, and only a named object led to the repair. So there were two faults:

- The product left a snapshot damaged for up to a day although the unchanged disk could replace it. One write in that time lost the snapshot for good.
- The test expected the report for a disk that had not been written, in which case the repair is right.

**Fix.** A listing that misses an object names it, and the next pass reads it. The listing alone starts no upload, because it can lag.
The test writes the disk after the snapshot, and its limits are unchanged. `TestLostObjectOfASnapshotIsRepairedIfTheDiskIsUnchanged` has the former setup, and requires the repair.
