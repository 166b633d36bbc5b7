# An undo that needed the lost object

**Found by** an independent test of the operator's tools (a model). The store lost an object of a snapshot during its restore, and a disk with three full replicas was destroyed.

**Cause.** The copy began by discarding the whole disk, and the undo copied the former checkpoint in full. That checkpoint is incremental, so it listed the lost object too.
The test of the undo had rewritten the checkpoint first.

**Fix.** The copy discards a range only after it has read it, and a failed read interrupts no write. Every block then has its former value or that of the snapshot.
A block that only a shared object has is equal in both, so the undo writes just the others, and reads no object of the snapshot.

Uploading the former disk as a rewrite was rejected: it doubles the time of every restore, and a backed replica cannot do it.

**Cost.** One discard per 8 MiB that is copied. At cluster version 2 the agent that serves the request does the copy, because an earlier release still discards first.

**Tests.** `TestDiskReturnsIfAnObjectThatItSharesWithTheSnapshotIsLost`.
