# Unreadable blocks beside a former holder under notice

**Found by** an independent test of the storage (a model), on real processes. 15 sectors of the last complete replica returned EIO. A removed holder had those blocks for the rest of its
notice, and nobody asked it.

**Cause.** Reads and rebuilds turn to former hosts only for corrupt blocks, and not for unreadable ones. The other offers precede a resync or a deletion, and that host got neither.

**Fix.** While a disk has fewer than two lasting copies, each pass of its leader offers the live former hosts to the complete replicas, whatever the kind of damage. Such a repair from a leaving host
has the rank of a last copy.

**Cost.** One request per pass and complete replica in that state.

**Test.** `TestLeavingFormerHolderRepairsLastCompleteReplica`.
