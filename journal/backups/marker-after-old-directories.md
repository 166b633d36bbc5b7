# A running VM that every restore omitted

**Found by** an independent test of the operator's tools (a model). A VM was deleted, and the cluster then started from earlier copies of its data directories. The VM ran and got a snapshot, but
a restore omitted it and exited with 0. The [deletion markers](restore-of-deleted-vm.md) had introduced that.

**Cause.** Only a [forced recovery](marker-of-a-revived-vm.md) made a leader look for an outdated marker.

**Fix.** The collection, which lists the markers every 30 s, checks that of every VM in the catalog against its record.

**Test.** `TestBucketListsAVMThatAnOldDirectoryHasRevived`.
