# A last copy that no host takes

**Found by** an independent test of clients' histories (a model), on real processes. Both cases lost the disk at the deadline.

## Draining hosts

All three replica hosts get a notice while every other host drains, or has a later deadline. Placement, the leader and the receiver each refused a leaving host, even one that outlasted
the others. The groups kept their voters on the revoked hosts, so the catalog ended too.

**A fix that was undone.** In ff0f4b18, one host that drains without a deadline took a copy if no host stayed, and each group moved to such hosts 10 s before the last deadline of its voters.
The case above then passed 4 of 4 runs. But an idle draining host is released at once, so both rules used hosts that an operator may already be terminating.

An independent test of that change (a model) terminated a released host in those 10 s. It had become the sole voter of every group, and the cluster stopped for good, also when the notices were withdrawn,
when the revoked hosts rebooted with their data, and when successors joined late. All three cases pass without the change. The guess that only the last could get worse was wrong.

**The design now.** Hosts are compared by remaining lifetime. A disk needs two hosts and a group three, and a leaving host may join if it outlasts the shortest-lived of those by 10 s
(`placement.ComputeMinLifetime`). Lifetimes only rise that way, so the search ends.

Only the host knows whether it is released, so it decides. Under one mutex it either reports its release or promises to delay that for 10 s, and the first excludes the second. The copy or the
Raft replica arrives within the promise, and then delays the release itself. A flag in gossip would have left a window of seconds.

A released host gets no copy either, because a copy without a vote is one that no catalog names. A fleet whose other hosts are all released is therefore still lost with its notices.

**Tests.** `TestLeavingHostsOutlastReplicaHostsAndVoters`, `TestReleasedHostGetsNoVoteAndNoCopy`, `TestDrainingHostTakesLastCopy`.

## Second copies

Two groups of hosts get their notices 2 s apart. The disks of the first take two copies each, which fills the staying hosts. An urgent request displaced only third copies, so a
disk of the second group got none.

Three early attempts were not kept. In each, a request for a first copy could displace a second one, after a survey had confirmed the other lasting copy.

| Attempt | Runs of the test that passed | Observation |
|---|---|---|
| The displacement alone | 0 of 5 | The revoked replicas have left the record by then, so it refuses to go from two copies to one. |
| Revoked holders also stay in the record until 5 s before their deadlines | 2 of 5 | The other runs met the same refusal, for a reason that was not found. It also delays the release of revoked hosts. |
| The record and the removal gate accept one remaining copy | 5 of 5 | One run deleted a copy of the very disk that the test revokes last. `TestNoOrderOfRemovalsLeavesOneCopy` and two other tests of that invariant fail. |

Delaying all second copies was not built: it would cost every wave its time, and cannot cover a notice that comes later.

**The design now.** Ordinary removals keep their rule of two copies. A displacement is a separate step with its own evidence, `removal.Displacement`: the host verifies one other
copy, discards its own by compare-and-swap, and names the disk that gets the space. Of two hosts that rely on each other, the second finds a changed record.

The displaced disk accepts no writes until a host has space, and one crash loses it. That is better only than the certain loss of another disk. So a drain displaces no second
copy, nor does a deadline that is more than 3 minutes plus four copy times away.

Hosts report their bytes by rank, and placement takes the cheapest concession. Before, it offered every full host in turn, whether or not it could free anything.
Standby files now yield first, and also to a third copy. A replica waits 300 ms for them before it displaces anything else.

## What random seeds found

Earlier seeds always had free capacity on a staying host. A new episode fills six or seven hosts, revokes all but two or three at different times, and lets those stay, drain or end later.
No host joins before the last deadline. It found three faults in the first version, all with survivors that end later:

| Seeds that failed | Cause | Fix |
|---|---|---|
| 1 of 100 | Ranks counted only staying hosts. Each copy on a leaving host was a "first" one, so disks displaced each other without end. | A copy is first only on a host that outlasts all others of its disk. |
| The same | Gossip has no deadlines, so an unwatched revoked host looked like a draining one, and counted as the other copy. | The displacing host asks each peer for its lifetime. |
| 1 of 400 | Both survivors had backed copies of the same disks. Only full replicas counted for a rank, and leaving hosts never fetched. | A backed peer makes a copy a second one, and a leaving host fetches if the disk has no staying host. |

A first version also counted a suspect host as ended. A pause of 1.5 s then brought a draining host back into the set. Only a failed host has no lifetime.

**Tests.** `TestLastCopyDisplacesSecondCopy`, `TestDrainDisplacesNoSecondCopy`, `TestConcurrentDisplacementsLeaveOneCopy`, and episode 8 of `TestRandomFaultsKeepInvariants`.
