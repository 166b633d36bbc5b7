# A stalled tail holder that blocks a resync

**Open. Found by** a model's review of the [resync beside a tail holder](resync-beside-tail-holder.md). A tail holder stores every batch, but its rebuild makes no progress.
A healthy former holder does not rejoin. I/O continues with one complete replica.

**Cause.** `mayOverwriteCopy` keeps the last former copy whole while a writable, staying tail holder answers, whatever its progress.

**Failed attempt.** Without that refusal, `evac vm recover --accept-data-loss` had nothing to adopt after the loss of both other hosts. A fix must tell a stalled rebuild from a slow one.

**Test.** `TestFormerHolderIsResynchronizedBesideStalledTailHolder`, marked as expected to fail. It was not shown on real processes.
