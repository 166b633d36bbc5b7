# A new leader did not know the owner's deadline

**Found by** an independent test of fencing and failover (a model). 2 to 5 of 12 VMs with a failover timeout of one hour stayed down after their
host's deadline, if other notices had meanwhile replaced their leaders.

**Cause.** The deadline came only from the owner's heartbeats, which a leader that joined or restarted after the power-off had never received.

**Fix.** The leader commits the deadline to the VM's record as soon as it hears it, and clears it when the notice or the epoch ends. Committing it
with the start of the silence, 4 s after the power-off, would have left that window open.

**Cost.** One commit per notice for each VM that has a longer failover timeout. The stored time is read on another host's clock. It needs cluster version 3.

**Test.** `TestDeadlineEndsFailoverTimeoutUnderLeaderThatNeverHeardOwner`.
