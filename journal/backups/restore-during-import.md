# A restored disk with half an import

**Found by** the [review of the checkpoints](checkpoint-review.md), and shown by an independent test (a model): the store throttled the specs,
the cluster was lost 3 s into an import, and the restore reported success for a mixture of two images.

**Cause.** Only the VM's document said that an import was running, and no checkpoint waited for it.

**Fix.** The [manifest says it](snapshot-during-import.md), and the last whole checkpoint stays pinned until the next one. A restore returns that one, reports it, and leaves
the VM stopped. Holding back uploads until the document is stored was rejected: they protect the disk against notices. **Cost:** the former content stays in the bucket during an import.

**Tests.** `TestClusterRestoreDetectsAnImportThatTheDocumentLacks`.
