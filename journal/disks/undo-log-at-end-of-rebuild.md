# The end of a rebuild dropped the undo log

**Found by** a model, as a limit of the [undo log](undo-log.md). It was shown only in the packages' tests.

**Symptom.** A rebuild ends while a write is in flight. A takeover that does not reach this replica discards the write. The replica could then supply
no earlier value. If every other copy was lost, reads of the block failed.

**Cause.** `MarkGapFilled`, `CloseGap` and `FinishRebuild` dropped the whole log. A copy skips a block that a later batch has written, so the value which that batch replaced may be outdated.
`AdoptGap` kept such values, which nothing read before a [takeover could restore them](tail-holder-with-discarded-write.md).

**Fix.** One rule covers all four (`replicastore/undo_copy.go`): a change that narrows the gap keeps the batches whose replaced values are as current as the other blocks.
That holds if the extent was copied before the batch arrived. For the other extents, the rebuild ends with one request for the values as of the end of its gap, and journals them into the log.

Which extents were copied is known only in memory, as for the rebuild itself, so a restart requests all values again. The record that narrows the gap names the first batch to keep, so a replay keeps the same ones.

The entry page in the log also describes the blocks that its batch has not changed. After a gap, a copy may have replaced those, so they are no longer read from it.

| Rejected, not built | Why |
|---|---|
| Keep the log | It would serve outdated values, which `TestRebuiltReplicaSuppliesNoValueFromItsGap` forbids. |
| End the rebuild only after the batches in flight are acknowledged | A merge without a writer would never end. |
| Only record which extents had been copied | It omits the likelier order, in which the writer has failed and the copy comes last. |

**Cost.** Three stored fields and at most one request of up to 12 MiB per pass of a rebuild, from cluster version 3.

## What remains

The batches are dropped as before if the source fails before that request, or if the replica joined during a [discard](discard-beyond-undo-log.md) of over 3,072 blocks that is still in flight. A value that the source leaves to a checkpoint stays there.

## Tests

`TestRebuiltReplicaSuppliesValueBeforeBatchInFlight` was marked as expected to fail. `TestRebuiltReplicaSuppliesEveryPossibleHead` interleaves batches, copies and power losses.
`TestRebuildCopiesValueThatWriteInFlightHasReplaced` runs the request in a cluster.
