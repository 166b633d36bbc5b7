# A stalled tail holder that blocks a resync

**Found by** a model's review of the [resync beside a tail holder](resync-beside-tail-holder.md). A tail holder stores every batch, but its rebuild makes no progress.
A healthy former holder does not rejoin. I/O continues with one complete replica.

**Cause.** `mayOverwriteCopy` keeps the last former copy whole while a writable, staying tail holder answers, whatever its progress.

**Fix.** A rebuilding replica reports when it has completed no extent for 30 s, and then counts like a read-only one.

**Failed attempts.** Without any refusal, `evac vm recover --accept-data-loss` had nothing to adopt after the loss of both other hosts. Once a resync
[could be undone](../recovery/unfinished-tail-copy.md), the refusal was dropped again. That failed `TestMergeSourceIsNotOverwrittenBeforeItsReplacementIsComplete`, which is still right:
a resync overwrites the blocks whose stamps the only complete replica loses meanwhile.

**Cost.** That window exists beside a stalled holder. One field in a replica's status, from cluster version 3.

**Test.** `TestFormerHolderIsResynchronizedBesideStalledTailHolder`. It was not shown on real processes.
