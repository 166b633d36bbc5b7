# A VM that a restore omitted without a word

**Found by** an independent test of the operator's tools (a model). The store lost the spec of one VM after the loss of its cluster. The restore succeeded without that VM, whose checkpoint was intact.

**Cause.** Only the specs were listed.

**Fix.** The directories of the disks are listed too. One with a manifest, but with neither a spec nor a deletion marker, is reported like a VM whose spec cannot be read.

**Cost.** 16 listings per `evac cluster restore`, and at most one more per disk. A manifest that a crash has left of a deleted VM is reported too.

**Tests.** `TestClusterRestoreReportsADiskWhoseDocumentIsLost`, and `CheckConformance` for the listing.
