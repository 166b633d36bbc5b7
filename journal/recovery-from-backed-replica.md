# A disk that was recovered from a backed replica ignored its full copies

**Found by** seed 14002547 of the random simulation at a1fa090.

The bucket loses a disk's manifest, a new replica becomes complete without its blocks, and the three full holders crash before it begins to copy from them, 5 s later.
`evac recover` builds a record from the new replica and reports success. The full holders return. Their copies were quarantined and kept, but the disk stayed unreadable.

**Cause.** A fill asked only the members and `Record.FormerHosts`, which is empty in a reconstructed record.

**Fix.** If those and the bucket fail, the fill asks every agent (`blockstore/unrecorded_copy.go`). It does so from a recovery until the next checkpoint, and for a lost object of a disk that
was never recovered. The stamps prove each block current, as for a former host. That proof assumes one chain, so a copy that
[another recovery may have continued](checkpoint-of-another-recovery.md) is not used.

**Rejected.** The recovery could enter the catalog's holders as former hosts. That summary can be outdated, or lost with the catalog.

**Cost.** One request to every agent for each failed fill in those states.

**Tests.** `TestFullCopySuppliesLostObjectsAfterRecoveryFromBackedReplica` and `TestUnrecordedFullCopiesSupplyLostObjects`. The seed passes with the fix, but its schedule then differs and misses the case.
