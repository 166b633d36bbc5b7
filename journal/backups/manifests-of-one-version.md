# Two manifests of one version

**Found by** a reading of the code (a model), during the fix of the [repeated restore](repeated-restore.md).

**Cause.** A failed commit leaves a second manifest of one version, and their random names decided which a restore took.

**Fix.** Their stamps decide.

**Tests.** `TestClusterRestoreOrdersTheManifestsOfOneVersion`.
