# A fork on the only host with space blocked the recovery from a checkpoint

**Found by** an independent check of the disks (a model), on real processes.

**Symptom.** `evac vm recover --source checkpoint` timed out, because every host with space had a copy with later writes. Those are forks, and `evac vm disk delete-fork` refused them, because the disk had no replica.

**Cause.** The deletion of a fork required a verified replica, and the first replica required that deletion.

**Fix.** The checkpoint from which a recovery has continued the disk counts too, until the next write. The recovery still waits for a host or for that deletion, and its error now names the forks.

**Cost.** That deletion does not read the checkpoint's objects.

**Test.** The scenario `ForkOfTheOnlyHostMakesRoomForTheNamedCheckpoint`.
