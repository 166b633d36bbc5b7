# A damaged object that passed for an outage

**Found by** an independent test of the operator's tools (a model). One flipped bit in a SeaweedFS volume blocked a restore beside an intact checkpoint or manifest copy.
In a spec it was never repaired, and snapshots failed.

**Cause.** SeaweedFS checks its checksum after it has sent the header, and then ends the response. It does the same while a volume server is down, so the reply proves no damage.

**Fix.** A response that ends early in the last of three attempts is `ErrInterrupted`. It justifies the steps that do no harm in an outage: reading a manifest's copy, and storing a manifest, a spec,
the list of images or the cluster's ID again. A restore takes the earlier checkpoint, reports the VM and leaves it stopped; a repetition replaces that disk once the object can be read.
A cluster of version 2 cannot replace it, and so still fails.

A running cluster kept such an object in every later checkpoint. A replica that has met one now reads all objects once it is full, and has the disk uploaded again if that still fails after 30 s.
A leaving host does not, because backed replicas cannot rely on a checkpoint that awaits its rewrite.

A second test (a model) showed that two of those repairs did harm in an outage. The list of images lost those that only another history knows, and is now replaced only if every stored image is known.
The spec of an imported VM reported that import as unfinished, and is now replaced only after a checkpoint is confirmed.

**Rejected:** counting it as damage everywhere. A replica would then give up blocks that only an unreachable object has, and a forced recovery would go back to an older state.

**Limit.** A new checkpoint or snapshot succeeds beside such an object until something reads it, as beside any other damaged block. Its confirmation lists the objects and reads only the end of the oldest.
The daily scrub finds it. A first draft of the rewrite's test expected an upload to fail there, which it does not; the test now causes its read with a fetch.
This breaks no promise: a snapshot is [guaranteed](../../docs/guarantees.md) only while the store keeps its objects, and damage is to be found within a day and never served. Reading every object would make each snapshot
download the whole disk, and the store could still damage one a second later. `TestSnapshotThatSharesADamagedObjectIsNeverRestored` shows the case. A snapshot is now [verified in the background](snapshot-verification.md).

**Cost.** A long outage of that kind makes the disks that are read in it upload again.

**Tests.** `TestClusterRestoreTakesTheCopyOfAnInterruptedManifest`, `TestClusterRestorePassesOverAnInterruptedCheckpointUntilItCanBeRead`, `TestInterruptedMetadataIsStoredAgain`,
`TestDiskIsUploadedAgainForAnObjectWhoseReadsStayInterrupted`, `TestInterruptedReadsLeaveTheSpecOfAnImportedVMAlone`, `TestInterruptedReadsKeepTheImagesOfAnotherHistoryListed`.
