# Writes that only revoked hosts had

**Found by** an independent check of clients' records (a model). Two holders had a deadline, no host had room, and the on-demand holder paused for 8 s.
The disk was lost without a crash, and `evac vm recover` refused the on-demand copy.

**Cause.** The writer removed the paused holder, because two complete replicas remained. The [fix for draining holders](leaving-holders.md) then let it
acknowledge writes on those two. Its reasoning was wrong for hosts with deadlines: nothing was copying the disk off them.

**Fix.** The writer keeps its failed replicas without a deadline until another host without one has joined. It acknowledges no write that only hosts
with deadlines have, unless the cluster has no other host.

**Cost.** In that state the disk's I/O waits, at most until the deadlines.

**Tests.** `TestNoWriteIsAcknowledgedOnlyOnHostsWithDeadlines`.
