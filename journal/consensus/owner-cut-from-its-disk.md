# A VM that was cut from its disk was never evicted

A [relay in the transport](relays.md) has replaced the rules for cut links in this entry.

**Found by** an independent test of the fix for [zone majorities](zone-majority.md) (a model).

**Symptom.** One zone had all replicas, and the others no room. It was cut from the owners' zone. Their VMs stayed `running` without a write for 90 s; before that fix they restarted after 7 s.

**Cause.** Only a leader that had lost the owner could evict it. The fix delayed the eviction, and the leadership went meanwhile to a voter that heard the owner.
The mistake was older: a VM whose leader was such a voter from the start stalled before that fix too.

**Fix.** Every voter that has lost the owner tells the leader, every 2 s. The leader asks the replicas' hosts whether they hear the owner. It evicts one that reaches no complete replica for
its failover timeout, or only one replica for 15 s, in which repair normally adds another. A host that does not answer counts as connected, so dead holders evict nobody.
An eviction by a silent majority is not delayed for an owner that reaches [no replica](../disks/last-reachable-replica.md).

Transferring the leadership only if the owner can serve was tried first. It left every other way to that leader open, and a test met one in six runs.

**Cost.** A few calls per VM every 2 s while a voter has lost the owner. It needs cluster version 3. The VM restarts, although a live move might be possible,
and does so again if only hosts across the cut have room.

**Tests.** `TestOwnerThatIsCutFromItsDiskIsEvictedUnderAnyLeader`, whose case with two cut replicas failed without the fix, and `TestWritesResumeIfOwnerThatOneVoterHearsCannotWrite`.
