# A notice to the receiver of a last copy

**Found by** an independent test of the core (a model). All holders were under notice, and the receiver got a later deadline when it had most of the disk.
The disk was lost.

**Cause.** A leaving host ranked behind every staying one, so its copy stopped, and the leader removed it once two empty replicas had joined. Those had no time left.

**Fix.** A rebuild stays in the set while its host outlasts every complete replica. If it has begun, it keeps its rank, provided that the rest of the
copy takes less than the time by which it outlasts them. The staying hosts then gain more time than they lose.

**Cost.** Writes go to one more replica until a staying host has a complete one.

**Test.** `TestNoticeToReceiverKeepsNearlyCompleteLastCopy`.
