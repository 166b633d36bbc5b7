# A deleted VM that a restore started

**Found by** an independent test of the backups (a model). The cluster was lost 20 s after a deletion, and the restored VM ran on an old snapshot.

**Cause.** The replicas removed the latest checkpoint at once, while the document and the snapshots stayed until the next collection.

**Fix.** Whoever removes the first object of a deleted disk first stores the marker `deleted/ID`, and a restore omits such a VM. Deleting the document first would not do: the
collection finds the snapshots through it, and a late put brings it back. A marker goes after its document. Cluster version 2 first had [another way](deleted-vm-at-version-2.md).

**Tests.** `TestClusterRestoreOmitsADeletedVM`.
