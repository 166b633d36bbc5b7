# A resync whose gap no live member covers

**Found by** a model, as a limit of the [merge sources](merge-sources.md). A returning replica has copied every block that it missed. Both complete replicas are lost
before it closes its gap. `evac vm recover` fails, although that replica has every acknowledged write.

**Cause.** A replica with a gap is a source only as of the start of that gap. The gap closes only after a read of the record and another answer from a source.

A resync also copied and verified in the order of the extents, so one that had missed a few blocks depended on its sources for a read of the whole disk.

**Fix.** The extents that differ go first. `MarkGapFilled` then moves the start of the gap to its end, and the replica is its own merge source by the existing rules.
That record drops the undo log, whose values may be from the gap. A copy with a filled gap that has since left the set still needs `--accept-data-loss`.

**Rejected, not built.** Closing the gap at that point would keep the replica from supplying its tail during the verification.

**Cost.** One journal record per rebuild, and a second listing of the digests per resync. It needs cluster version 3.

**Tests.** `TestResyncThatHasEveryBlockCompletesWithoutSource`, `TestGapIsFilledBeforeCurrentExtentsAreVerified`. It was not shown on real processes.
