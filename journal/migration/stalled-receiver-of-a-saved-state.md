# A revoked holder waited for a stalled receiver

**Found by** an independent test of the core (a model). The volume of the host that received a saved state froze. The holder waited until its deadline beside three hosts with space, and the VM restarted.

**Cause.** The copy ended only with the receiver's heartbeats, or after 10 minutes. The next attempt excluded no host.

**Fix.** The holder judges the receiver every 3 s in which no preceding transfer takes either link. It changes one that has made no progress, or that is so slow that only a new copy meets the deadline, and avoids it afterwards.
The time doubles with each change, and is at least that of three blocks per stream, so that a slow link or slow syncs on all hosts end no copy for good.

A receiver whose offer alone is too low is changed at once, twice at most.

The simulation cannot stall the writes of a standby file, which hold a mutex. A first test that stalled the syncs passed without the fix. The script now revokes both holders, since one alone no longer has to send anything.

**Tests.** `TestSavedStateMovesPastASlowRecipient`, `TestReplicationChangesAStalledOrLateReceiver`, and the script `stalled-receiver-loses-saved-state`.
