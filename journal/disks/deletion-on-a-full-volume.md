# A deleted replica that returned as damaged

**Found by** a model's review of the [read-only replicas](read-only-replicas.md#deletion). A replica that was deleted on a full volume returned after a restart
without its blocks, which causes a false `disk_damaged` event.

**Cause.** Neither a journal record nor a manifest could be written, so only the process knew of the deletion.

**Fix.** After the files are unlinked, an empty file marks the deletion until the next manifest. It needs no block. The marker counts only while the
replica's index file is missing, so it never removes files that were put back. Missing files alone still count as damage.

**Cost.** It needs cluster version 3, because an earlier release would keep the marker beside a replica that it uses again. A power loss between the unlink and
the marker, or a volume without a free inode, still brings the replica back.

**Test.** `TestDeletionOnFullFileSystemOutlastsPowerLoss`.
