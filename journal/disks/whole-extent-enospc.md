# A full volume under large writes

**Found by** an independent test of the disks (a model). An import hung for good beside three empty hosts.

**Cause.** Whole extents bypass the journal, and only a failure of the journal made the replicas read-only, so none withdrew.

**Fix.** A failed write of a slot stops the journal, as a failed sync of one did already.

**Cost.** One such error makes all replicas of the host read-only until its next replay, 5 s later.

**Tests.** `TestFailedWriteOfWholeExtentMakesReplicasReadOnly`.
