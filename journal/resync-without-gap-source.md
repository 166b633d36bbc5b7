# A resync whose gap no live member covers

**Open. Found by** a model, as a limit of the [merge sources](merge-sources.md). A returning replica has copied every block that it missed. Both complete replicas are lost
before it closes its gap. `evac vm recover` fails, although that replica has every acknowledged write.

**Cause.** A replica with a gap is a source only as of the start of that gap. The gap closes only after a read of the record and another answer from a source.

No fix was attempted. Closing the gap directly after the last extent would shorten the window. Before that extent, blocks may really be missing.

**Test.** `TestResyncThatHasEveryBlockCompletesWithoutSource`, marked as expected to fail. It was not shown on real processes.
