# One zone's majority restarted a healthy VM

A [relay in the transport](relays.md) has replaced the rules for cut links in this entry.

**Found by** an independent check of client histories (a model), with three voters.

**Symptom.** Two zones were cut from each other, and both reached the third. A VM was evicted from a healthy host after 4 s.

**Cause.** Voters followed the disk replicas. After a notice, or after an earlier partition, two replicas can share a zone until a copy has restored the spread.
That zone's two voters then confirmed each other's view.

**Fix.**

- A replica's host gets no vote that would give its zone the majority, if another zone can take it. Moving a vote needs no copy of the disk, and is allowed during a partial partition too.
- While a zone has the majority, the leader asks up to eight hosts of a third zone about a silent owner or voter. If one hears it, the voter stays, and the eviction waits up to 15 s for the vote to move, unless the owner is [cut from its disk](owner-cut-from-its-disk.md).
  At first only usable hosts were asked, and five VMs restarted when the whole third zone had notices, just as its first replacement joined.
- A voter or a replica counts as failed only if a majority of the voters answers that it has no contact. Before, a question that nobody answered confirmed the leader's view.
- The leader refused to drop any working voter beside a suspect one, which would have delayed that move. It now refuses only a change that leaves fewer working voters.

| Rejected | Why |
|---|---|
| Wait for as long as any host hears the owner | Without a majority on its side the owner can keep neither its address nor its disk, so the VM would stay down. |
| Spread the voters of a disk whose three replicas share a zone | An owner that is cut from that zone has no disk, and must be evicted. |
| Give the vote to a cordoned host | A cordon promises no new work. A fleet with two usable zones still evicts across a cut between them, after that wait. |

**Cost.** With three voters, a replica's host can lack the groups for a while, and then reads the disk's record from their leader. In a group with a zone majority beside a third zone, a failover and
the replacement of a voter take up to 1 s longer. The questions need cluster version 3.

**Tests.** `TestZoneMajorityAfterNoticeRestartsNoVMInPartition`, `TestSuccessivePartitionsBetweenZonesRestartNoVM`.
