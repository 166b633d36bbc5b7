# An undo beside a running apply exceeded max_unavailable

**Found by** an independent test (a model).

**How it showed.** While `evac apply` drained `db-2`, `evac rollout undo db-1` drained `db-1` too, although both commands had a limit of 1.

**Cause.** A command counted only the VMs that it had selected.

**Fix.** It now also counts the other VMs with the same name before the number, while they are in a rollout. A VM that serves nobody still begins at once.
That alone would let both commands begin when a sibling ends. So while a sibling waits for an update, the command leaves the other one 3 s to begin it. An interrupted apply thus delays an undo by 3 s.

An independent test of that fix (a model) then showed that the name is not enough: an undo of `node-2` waited for the rollout of `node-1`, which was another entry. A sibling must now also have a member's labels, or an update in common with it.

**Considered.** A lock per group would close the remaining race, but needs a lease in the catalog and a way to break it. Waiting for every pending sibling would block the undo of an interrupted update for good.

**What remains.** The order rests on time. An apply that needs over 3 s between two VMs, or two commands that start together, can still exceed the limit.

**Tests.** `TestUndoOfOneVMWaitsForTheRolloutsOfItsGroup`, `TestSimilarNamesAloneMakeNoGroup`, and the scripts `concurrent-rollouts-exceed-max-unavailable` and `unrelated-numbered-vm-blocks-rollout`.
