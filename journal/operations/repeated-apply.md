# A repeated apply that pruned the old VM

**Found by** an independent test of the commands and the API (a model). `evac apply --prune` failed because the new VM fitted on no host. Its repetition deleted the old VM, and exited with 0.

**Cause.** Only a change waited for a boot, and a VM that is already `pending` needs none. A repeated `evac vm create` skipped its check in the same way.

**Fix.** Both wait for each VM that should run, as `evac cluster restore` does. `apply` does so after its other changes and before its deletions.

**Cost.** One VM of a manifest that cannot run fails each `apply`, after up to a minute, and blocks the pruning. `state: stopped` ends that.

A guest that boots and crashes later counts as running at that moment, as in the first call.

**Tests.** `TestRepeatedCommandsFailWhileTheVMDoesNotRun`, `TestPruningWaitsForTheEndOfARestart`.
