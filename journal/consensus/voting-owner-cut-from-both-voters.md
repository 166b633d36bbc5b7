# Two cut links restarted a VM with three voters

A [relay in the transport](relays.md) has replaced the rules for cut links in this entry.

**Found by** a check of client histories (a model's), which cut five random links between nine hosts and counts any restart as needless.

**Trace.** The VM had moved to its owner 0.1 s before the cuts. Two of them separated that owner from the leader and from one other host. The leader evicted it 4.0 s later, without the 0.5 s that a question
to a cut holder takes, so no voter that it reached heard the owner. A move back to that host was then refused because most voters had no contact with it. Two disks had their replicas on exactly these three hosts;
the logs do not name their VMs. The owner was thus most likely the third voter and holder.

**No promise is broken.** Such an owner can neither reach a second copy nor commit another replica set. In a simulation it acknowledged no write from the cut to the eviction.
The restart is [documented](../../docs/consensus.md#partial-partitions) and had its event, and the check found no lost write. With five voters, two cut links leave the owner a voter that relays for it.

In 5 of 40 simulations a host that heard the owner got its vote first, and the VM kept its memory. Its writes then resumed after 7 s instead of mostly 5 s. Waiting for that in every case was not built:
the leader would have to ask hosts outside the group before each eviction, which adds 0.5 s to every failover.

**Test.** `TestWritesResumeIfVotingOwnerIsCutFromBothOtherVoters` covers both outcomes. The product is unchanged for this case. A repetition of the run showed [another eviction](../disks/last-reachable-replica.md), which was a bug.
