# A spec that was overwritten after a failed read

**Found by** an independent test of the backups (a model). While downloads were throttled, a change of a label marked a long finished import as unfinished. The restore skipped the VM.

**Cause.** Every error of the read counted as a missing document.

**Fix.** Only a missing or damaged document is replaced. Any other error is repeated and reported.

**Tests.** `TestFailedReadOfADocumentLeavesItRestorable`.
