# Reports about voters and releases that led to no change

A model went through these leads and limits. "Not reproduced" means that the named simulation test passed 20 runs without a change to the product.

## Not reproduced

| Report | Test | Remark |
|---|---|---|
| A cut in one direction evicted a VM. | `TestOneWayCutBetweenTwoZonesRestartsNoVM` | Contact means a round trip, so such a cut acts like a full one. An owner that a majority of its voters has lost is evicted by design. |
| A partition between two zones restarted a VM with three voters. | `TestPartitionBetweenTwoZonesRestartsNoVM`, 200 seeds | The rule against a [zone majority](partial-partitions.md) was added after that failure. |
| A voter that only one other voter hears is kept after it has failed. | `TestDisputedVoterIsReplacedAfterItsCrash`, `TestGroupSurvivesCrashOfOnlyContactOfVoter` | The other voter's contact ends 1.5 s after the crash, and the leader asks again every 2 s. |
| A released host got `host_down`. | `TestReleasedHostGetsNoDownEvent` | A host that outlives its deadline is no longer released, so its later end does get that event. |
| SIGTERM blocks on a stalled Raft volume. | `TestShutdownDoesNotWaitForStalledRaftVolume` | The host's removal takes effect in memory, before its write. |

## Limits that break no promise, or cannot be removed

| Limit | Reason |
|---|---|
| One of two hosts is not released. | A leaving host keeps its replica until two staying hosts have one, and a release says that nothing needs the host. It is released when a successor joins: `TestOneOfTwoHostsIsReleasedOnceSuccessorJoins`. |
| A restart beside two lost voters of five stops the group (`restart-beside-two-lost-voters`). | Take an entry that only the two lost voters and the restarted one had, and a start from a copy that lacks it. The three running voters cannot tell that from a plain restart, and would lose the entry. An unchanged boot ID of the machine proves nothing, because a directory can be restored while the agent is down. |
| Two copies of one data directory both run during a partition. | No claim can cross the cut, and one that needed a majority would prevent the start after a power loss. They never both count: the copy votes only after a majority without that host has verified it, which then ignores the original (`TestProcessDoesNotVoteAfterCopyOfItsStoreWasVerified`). One restarted holder of a disk is not trusted alone. |
| Raft tombstones and the watermarks of former peers never expire. | A member of any age may return, and only they stop it from acting on a state that it has lost. Any expiry trades that safety for 75 MB per 100,000 VMs. |
| Copies of damaged journals, and objects from before a recovery, are kept. | They may be the last trace of a disk's writes, and no committed record can show that they are not. Each arises only from damage or from an operator's command. |
| A machine vanished 11 s after its host's release. | A released host has nothing that the cluster needs, and the run's checks of data and restarts held. Its logs are gone, so the cause cannot be traced. |
| An agent that cannot write its Raft store exits, and ends its guests. | That is a crash of one host: its VMs restart with every acknowledged write. After a failed sync the store's content is unknown, so the agent must not vote. docs/guarantees.md excepts it from adoption. |
| Writes took 16 to 23 s after a zone was cut off. | None was lost, and the zone's replicas were removed within the promised time. The rest was [a queue in the client](../testing/fault-matrix.md#disk-writes-after-a-zone-is-cut-off) on a saturated machine. |
| The tests on real processes allow pauses of 5 or 30 s, or ignore them. | This is a gap of the tests: they share processors, so a limit of 200 ms would measure the other tests. The drills check the limit, and `TestCutLinkBetweenTargetAndLeaderDoesNotProlongPause` does in virtual time. In `agent-restarts` a pause contains the agent's restart, and does exceed 200 ms; the alternative is to lose the guest's memory. |
| Overloaded gateways made healthy hosts evacuate. | Those moves are live. A host that loses a gateway cannot tell that from a fault of its own path, for which a move is the right answer. An exact limit on their number would need consensus on the path of every such evacuation. |

## Not settled

Two runs of `wave` collapsed under overload and left no logs. [Three causes](../performance/wave-overload.md) of such collapses have been fixed since, and a fourth is a [commit that outlasts its caller](slow-commits.md).
Whether they explain those runs cannot be known. A third of that fleet (15 hosts, 205 VMs, scale 512) was then pinned to one and to two cores of a busy machine.
184 and 63 creates timed out, and neither run finished seeding. Disks were reported lost beside live holders; whether all return with enough processors was not tested.
The drill no longer hung: one run exited 2.7 s after SIGINT, and the other by itself after 138 s without progress. Those reports have [their own entry](../disks/disk-lost-without-cpu-time.md).
In a later run on one core, 3 of 36 reports were for creates that had failed and deleted their replicas. In the other 33, no complete replica had answered for 30 s, which the leader cannot tell from
a crash. Four of those were withdrawn when a holder answered, before the run was ended.

Agents that started together once needed 4.6 s, and their VMs restarted. That did not recur on real processes: in nine simultaneous kills of five agents, ten VMs kept their guests.
