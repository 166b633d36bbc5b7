# A tail that could not leave its holder

**Found by** an independent test of the disks (a model), on real processes. After a pause and one crash, a tail holder was merging with the removed replica. It got a
notice that was shorter than the merge. Three other members received nothing, and 3 to 5 acknowledged blocks were lost. With a full volume instead, the disk stayed lost.

**Cause.** Only the tail holder could be the target of a merge, because no replica copied from a rebuilding one.

**Fix.** A member without a source asks the other rebuilding ones whether they are current. From one that is, it copies the blocks that were written after that
one's gap, and then takes over its gap (`blockstore/tail_copy.go`). It then merges by the unchanged rules. This happens at once, not only after a notice.
A merge can outlast the report of a loss, so members also join a lost disk while [a rebuilding member](second-tail-copy.md) is alive.

| Rejected | Why |
|---|---|
| One copy from two partial sources | The tail would leave only as fast as the whole disk. |
| Copy from any member that is ahead | A holder that was rolled back would pass on old data to a member that counts as current. |

A member with a discarded batch of that period first [reverts its blocks](tail-copy-over-discarded-write.md), because only its own gap marks them.

**Cost.** One request, from cluster version 3. Several merges can share the source's uplink, in the order of their ranks.

With the fix, the case passed in seven of eight runs. In the other, the merge source had rejoined and got a notice too, which was shorter than one copy.

A second independent test (a model) then lost writes in two variants. The first version let only a holder with a reachable merge source supply its tail, although the
check for a rollback needs no source. And the former holder could not join without a trusted replica, so the tail was lost if no other host had room. It now joins if a tail completes it.

If the holder ends before the copy of its tail does, `evac vm recover --accept-data-loss` [restores the former copy](../recovery/unfinished-tail-copy.md).

**Tests.** `TestTailLeavesItsHolderForAnyOneHost`, `TestLaterMemberCopiesTailUnlessItsHolderMayBeRolledBack`, `TestCopiedTailAndOlderCopyYieldTheDisk`.
