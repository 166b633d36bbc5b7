# Acknowledged values under unacknowledged writes

**Found by** [simulation seed 12001174](../testing/aimed-crashes.md), and by a model's review of the [remaining limits](remaining-disk-limits.md).

| Trigger | Symptom |
|---|---|
| A takeover discards a write that only the removed holder has, and the last complete replica crashes before it has been copied | The merge stored the write's blocks as corrupt. |
| A takeover reaches only backed replicas, the VM moves, and the store loses an object | The blocks that had been in flight were unreadable beside a full replica. |

**Cause.** A replica applied each batch at once and forgot what it had replaced. With a discarded batch it counted as a copy, but lacked acknowledged values.

## Fix

Each replica keeps what its unacknowledged batches have replaced (`replicastore/undo.go`). A copy whose target cannot use a block's current stamp gets the
earlier value. That is the existing rule for a source, applied to an earlier state of it, so no message and no decision of the replica set changes.

| Change | What is kept | Where |
|---|---|---|
| A write in place | The entry page and the earlier content | The content follows the new data in the journal record. |
| A whole extent, written or discarded | The row | Its slot is retired only with the acknowledgement. |
| A discard of part of an extent | The entry page | The content stays in place. |

A table commit copies the log to the manifest, encrypted like the journal. A resync keeps the batches before its gap until it ends. The end of a rebuild dropped
the whole log, until the rebuild [copied those values too](undo-log-at-end-of-rebuild.md).

| Rejected | Why |
|---|---|
| Keep the VM waiting for a second complete copy | Tried earlier: every restart without two holders took a whole rebuild. |
| Write back what the guest reads, and accept the discarded value of other blocks | A fenced owner's write would take effect, and every later device and snapshot would have to take part. |
| Delay the write in place until the acknowledgement | It saves the read, but every read, pin and salvage would depend on the delayed data. Not built. |
| Read the earlier content while the record is applied | A replay after a power loss finds it overwritten. The first version did so for overlapping writes in flight, and the randomized test showed that. Those values need no log: the takeover sends them to every member. |

## Cost

Three stored fields, from cluster version 3. Before that, a device still [repeats discarded writes](discarded-writes.md). An overwrite of part of an extent reads
the block and journals twice the bytes. `BenchmarkRandomWrite` at depth 32 with `GOMAXPROCS=4`, alternately, on a shared machine with a load of 80 on 32 cores:

| Writes per second | Before | After |
|---|---|---|
| tmpfs | 12,384; 16,592; 13,585 | 7,890; 9,837; 10,673 |
| ext4 | 3,544; 4,025; 4,362 | 2,781; 2,773; 3,335 |

The log omits a block that could not be read. In the cases above, such a block still fails to read. A device [splits the discards](discard-beyond-undo-log.md) that the log could not cover.

## Tests

`TestAcknowledgedValueSurvivesDiscardedWriteOnMergeSource` and `TestFullReplicaSuppliesValueBeforeDiscardedWriteAfterSecondAttachment` were marked as expected to fail.
`undo_test.go` compares every possible head with a model, after power losses and damage. The simulation no longer avoids the crash.

On real processes, a notice to one holder, a partition of the VM's host during a write and a crash of the third holder kept the block in two runs. 6ef76d0 lost the disk in one.
