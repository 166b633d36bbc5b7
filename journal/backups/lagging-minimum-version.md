# A snapshot that passed for the latest checkpoint beside an old document

**Found by** a reading of the document's `MinVersion` (a model), and shown in the simulation. The bound lags by 2 s, or for as long as the store refuses the document, and version 2
has none. If the store then lost both manifests of the latest checkpoint, the restore started a snapshot and succeeded.

**Cause.** Only manifests and the document counted as evidence of a later checkpoint.

**Fix.** Block objects count too. One of version N proves that N - 1 was committed, unless a forced recovery lies between them.

That left the direct successor of a snapshot undetected at version 2, whose release rejects a document with the bound. There the bound is now an object of its own, `min-versions/VM`, which that
release never reads. It costs a get per 30 s for each VM with snapshots, until version 3.

One case cannot be decided: the lost checkpoint directly follows the snapshot, and the bound lags or the previous release wrote the bucket. That bucket equals the one of a cluster that was lost
during that upload, where the snapshot is the latest checkpoint. The restored disk is whole, and its time is printed correctly.

**Tests.** `TestClusterRestoreInfersALostCheckpointFromLaterBlocks`, at both versions, and `TestClusterRestoreReportsTheLostSuccessorOfASnapshotAtVersion2`.
