# A substitute uploader reported its last failure for good

**Found by** an independent test of clients' histories (a model), on real processes.

**How it showed.** 110 s after an outage of the store, new checkpoints of a busy disk arrived, but two hosts still reported `checkpoints_failing`.

**Cause.** During the outage the other two replicas had tried to upload too. A failure was cleared by the next attempt, or when no checkpoint was due. A substitute makes no attempt
while the preferred replica commits checkpoints, and those of a busy disk are always due.

**Fix.** A substitute forgets its failure when another checkpoint has been committed.

**Test.** `TestSubstituteForgetsItsFailureOnceCheckpointsResume`.
