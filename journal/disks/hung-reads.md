# Reads from a hung device

**Found by** an independent test of the disks (a model). Each of six reads took 10 s, and the replica stayed in the set.

**Cause.** The local replica was always read first. The round of a read is a probe, which a replica answers from memory.

**Fix.** A read that takes 2 s puts its replica last, and sends an empty batch. That needs a sync, so the usual timeout removes the replica.

**Cost.** The first read still takes about 12 s. A device that hangs only on reads stays in the set, and is tried again after 10 minutes.

**Tests.** `TestHungDeviceDelaysOneReadAndLosesItsReplica`.
