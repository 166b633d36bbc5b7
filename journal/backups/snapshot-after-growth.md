# A snapshot with the size from before a growth

**Found by** an independent test of the backups (a model). A disk grew from 16 to 32 MiB without a write, and its next snapshot had 16 MiB.

**Cause.** The uploader took a checkpoint with the same stamp and objects for unchanged.

**Fix.** It compares the size too.

**Tests.** `TestSnapshotAfterAGrowthHasTheNewSize`.
