# Two cut links restarted a healthy VM

**Found by** an independent check of client histories (a model), in three of nine runs that cut five random links between nine hosts.

**Symptom.** An owner was cut from two of its three voters, or from most of five by a link and a partition between zones. It reached the other hosts and the gateways, and was evicted after 4 s.

**Cause.** A majority's silence sufficed. The outcome depended on one host's view: a leader that happened to hear the owner never asked, and the VM kept running.

**Fix.** The leader does not evict an owner that can serve: a voter hears it, it reaches a complete replica, and it reaches a second host for a copy. Those conditions answer the objection to
a [veto by any voter](partial-partitions.md). The leader also offers that voter the leadership, because it can ask the owner which hosts may take a replica.

Moving the votes to hosts that hear the owner was not built. The voter's relay already carries the owner's requests, and the votes follow the new replicas.

**Cost.** One round trip before each eviction, and up to 2 s if a voter hears the owner. It needs cluster version 3. Writes stall for some seconds while the replicas are replaced, and wait for a link if no reachable host has room.
As before, a leader that hears the owner does not evict it if further links fail.

**Tests.** `TestOwnerThatMostVotersHaveLostRunsUntilItsCrash`, and `TestWritesResumeIfOwnerThatOneVoterHearsCannotWrite` for the conditions.
