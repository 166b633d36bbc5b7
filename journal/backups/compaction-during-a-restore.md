# A compaction that deleted the saved disk of a restore

**Found by** an independent test of the operator's tools (a model). The store lost an object of a snapshot during its restore. The former content could not be put back,
because evac had deleted its manifest, and the VM could not start.

**Cause.** At cluster version 3 the restore only remembered the name of the checkpoint that it had [uploaded](object-lost-in-restore.md). The record keeps the *last* whole
checkpoint during an import. A compaction that committed just before the import made that another one. A rewrite after a lost object kept none.

**Fix.** The restore has a hold on its checkpoint, as the reader of a snapshot has. A hold can now name the latest checkpoint without a pin, so it does not count against the limit of snapshots.

**Cost.** Two commits per restore, and one per minute. At version 2, a disk that already has 512 snapshots still gets no pin.

**Test.** `TestDiskReturnsAlthoughALaterCheckpointHasReplacedTheSavedOne`.
