# A restore took an earlier snapshot for a lost later one

**Found by** a review of the package comment (a model).

**Symptom.** If the store lost both manifests of the latest checkpoint, and the cluster was lost before the head named it, the restore took the snapshot before it without a warning.

**Cause.** The head lagged, also for a checkpoint that a snapshot command had reported.

**Fix.** The head now [has each snapshot](../recovery/snapshots-in-the-head.md) before its command succeeds, and the restore counts those versions.
Writing the head before every checkpoint's commit was rejected. It adds four requests to each upload, and puts the head on the path of a last copy. For a checkpoint that nobody was told of, a window of about 2 s therefore remains.

**Cost.** None.

**Tests.** A row of the table test of `computeLatestVersion`.
