# A disk that was recovered from a backed replica ignored its full copies

**Found by** seed 14002547 of the random simulation at a1fa090.

The bucket loses a disk's manifest, a new replica becomes complete without its blocks, and the three full holders crash before it begins to copy from them, 5 s later.
`evac recover` builds a record from the new replica and reports success. The full holders return. Their copies were quarantined and kept, but the disk stayed unreadable.

**Cause.** A fill asked only the members and `Record.FormerHosts`, which is empty in a reconstructed record.

**Fix.** If those and the bucket fail after a recovery or the loss of an object, the fill asks every agent (`blockstore/unrecorded_copy.go`). The stamps prove each block current, as for a former host.
That proof assumes one chain, so a copy without a lineage is used only if its last epoch is below 1,024. No recovery precedes its writes.

**A first fix served outdated blocks.** It accepted any copy within 512 epochs of the block's bound. An independent test (a model) showed on real processes that two independent recoveries
allocate the same epochs. After a third, a replica took blocks from the abandoned chain. `TestCopyOfIndependentRecoverySuppliesNoOutdatedBlock` covers that.

**Rejected.** The recovery could enter the catalog's holders as former hosts. That summary can be outdated, or lost with the catalog.

**Cost.** One request to every agent for each failed fill in those states.

**Tests.** `TestFullCopySuppliesLostObjectsAfterRecoveryFromBackedReplica` and `TestUnrecordedFullCopiesSupplyLostObjects`. The seed passes with the fix, but its schedule then differs and misses the case.

## After a second recovery

A copy with a later epoch was kept but not used, even if it was on the replica's chain. The [lineage](checkpoint-of-another-recovery.md) now decides that: `TestFullCopySuppliesLostObjectsAfterSecondRecovery`.
