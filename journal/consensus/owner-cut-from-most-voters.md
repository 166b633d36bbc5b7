# Two cut links restarted a healthy VM

A [relay in the transport](relays.md) has replaced the rules for cut links in this entry.

**Found by** an independent check of client histories (a model), in three runs that cut five random links between nine hosts.

**Symptom.** An owner was cut from most of its voters, by two links or by a link and a partition between zones. It reached other hosts and the gateways, and was evicted after 4 s.

**Cause.** A majority's silence sufficed. The outcome depended on one host's view: a leader that happened to hear the owner never asked, and the VM kept running.

**Fix.** The leader does not evict an owner that a voter hears and that [reaches its disk](owner-cut-from-its-disk.md). The second condition answers the objection to
a [veto by any voter](partial-partitions.md). The leader also offers that voter the leadership, because it can ask the owner which hosts may take a replica.

Moving the votes to hosts that hear the owner was not built. The voter's relay already carries the owner's requests, and the votes follow the new replicas.

**Cost.** One round trip before each eviction, and up to 1 s if a voter hears the owner. It needs cluster version 3. Writes stall for some seconds while the replicas are replaced:
until the leadership has moved, the old leader can add again a replica that the writer has just removed.

**Test.** `TestOwnerThatMostVotersHaveLostRunsUntilItsCrash`, which failed with five voters.
