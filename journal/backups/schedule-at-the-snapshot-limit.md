# A schedule that stopped at 512 snapshots

**Found by** an independent test of the backups (a model), in a reading of the code.

**Cause.** A schedule creates before it deletes, and the creation failed at the limit.

**Fix.** It deletes its oldest snapshot first if only the limit prevents the next.

**Tests.** `TestScheduleContinuesAtTheLimitOfSnapshots`.
