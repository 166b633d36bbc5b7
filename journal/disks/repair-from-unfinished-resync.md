# An unfinished resync deleted with the only intact values

**Found by** an independent test of resyncs (a model), on real processes. Seven blocks of the last complete replica were corrupt. A holder under notice had them intact, but had begun a resync.
Nobody asked it, and it deleted its files.

**Cause.** Only a replica without a gap counted as a source of repairs, and only after its removal.

**Fix.** A replica with a gap supplies blocks as of the start of that gap, as in a merge, and any later block whose stamp is the target's bound. The leader also offers the rebuilding members
to the only complete replica.

**Cost.** Such a replica is kept while it has an unproven value of a damaged block. It needs cluster version 3.

**Test.** `TestUnfinishedResyncRepairsOnlyItsCurrentBlocks`.
