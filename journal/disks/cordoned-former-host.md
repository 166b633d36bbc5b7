# A cordoned former host withheld the only value of a block

**Found by** an independent check of the removal gate (a model), as a suspicion that was never tested. A scenario now confirms it.

## How it showed

A host left a disk's record, and returned cordoned. Both listed replicas had a corrupt block, which its copy had intact. The block stayed lost.

## Cause

A former host keeps its copy and waits for the leader, which readmits neither a cordoned host nor a partial copy. Only a quarantined copy offered itself.

## Fix

A former host makes the same offer: it lists itself if it has a write that the replicas lack and cannot fill. That costs one poll of the replicas every 2 s while the copy waits.

**Test.** The scenario `CordonedFormerHostSuppliesTheOnlyValueOfABlock`.
