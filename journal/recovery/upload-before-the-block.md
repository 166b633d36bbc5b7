# Returning hosts uploaded and collected during a blocked recovery

**Found by** a review of the journal (a model).

**How it showed.** In a simulation, an upload that overlapped the start of a block stored its manifest, which a later recovery would take for the latest checkpoint.

**Cause.** The block is in the VM's record, and its leader copies it to the disk's group only once that has a majority again.

**Fix.** The uploader reads the VM's record before it stores a manifest, and before a sweep. A block stops both. Without an answer it deletes nothing, and still uploads, because a last copy must not need the VM's group.

**Cost.** One read of the VM's group per checkpoint and sweep. While that group has no majority, each checkpoint takes 0.5 s longer, and replaced objects stay until a later sweep.

**Test.** `TestReturningDiskGroupOfABlockedVMUploadsAndDeletesNothing`.
