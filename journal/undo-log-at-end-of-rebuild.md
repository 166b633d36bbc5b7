# The end of a rebuild drops the undo log

**Found by** a model, as a limit of the [undo log](undo-log.md). It is open, and was shown only on one replica in a unit test.

**Symptom.** A rebuild has copied a block, a write in flight replaces it, and the rebuild ends. A takeover that does not reach this replica discards the write. The replica can then supply
no earlier value. If every other copy is lost, the block's acknowledged value is lost too. Its reads fail; no wrong value is served.

**Cause.** `MarkGapFilled`, `CloseGap` and `FinishRebuild` drop the whole log. A value that a batch replaced before the copy of its extent may be outdated, and the log does not record
which came first.

| Option, not built | Why |
|---|---|
| Keep the log | It would serve outdated values, which `TestRebuiltReplicaSuppliesNoValueFromItsGap` forbids. |
| End the rebuild only after the batches in flight are acknowledged | A merge without a writer would never end. |
| Record for each extent of a batch whether it had been copied | It is the likely fix for this test. It changes the journal and manifest formats, and there was no time to test that. A block that was replaced before its copy also needs the earlier value from the source. |

**Test.** `TestRebuiltReplicaSuppliesValueBeforeBatchInFlight` is marked as expected to fail.
