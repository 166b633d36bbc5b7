# Hosts that send heartbeats but cannot serve as voters

**Found by** an independent test of fencing and failover (a model), twice:

- With one frozen `raft/` volume, two ordinary waves left 4 to 8 of 18 VMs and 9 to 13 of 16 shards without a majority.
- With three of nine hosts cut from the gateway, each VM that had all three as voters lost its route, on a healthy host.

## Cause

A voter counted as healthy while it sent heartbeats. The spread over zones outranked the host's own report of a fault, so the frozen host
became a learner. A leader enters a joint configuration only when all learners have caught up, and nothing timed that, so dead voters stayed too.
In the second case the condition moved guests but no votes, although a gateway needs vouches from most voters of the address group.

## Fix

Two rules, because a health check takes over 10 s and sees only some stalls:

1. A leader times each host of its target that has no member or a learner that lags. The timeout is 3 s, plus three local syncs, plus the snapshot
   at 1 MiB/s. The reconciler leaves such a host out for 10 s, in all groups that it leads. A disk or address group that waits hands its leadership
   to the VM's leader, which either reaches the host or finds it stalled as well.
2. A host gossips `IsUnfitVoter` for a stalled or failed Raft volume, and for a confirmed loss of gateways. It then ranks below cordoned hosts:
   it gets or keeps a vote only in a group that would have fewer than three.

| Rejected | Why |
|---|---|
| Promote the current learners and leave the stuck one | Which voters then go depends on deadlines and drains, which only the reconciler knows. It would still never choose another host. |
| Derive the rule from the gossiped conditions | Every host has `gateways_unreachable` while the only gateway restarts, each a little earlier or later, so votes would move for nothing. Only the host knows whether its symptom is confirmed. |
| A fixed timeout | A large snapshot, or slow storage on all hosts, would exclude every candidate in turn. |

**Cost.** A stuck learner delays a change by about 5 s. The second rule needs a new gossip field, so it starts at cluster version 3.

**Tests.** `TestStalledLearnerDoesNotBlockReplacementOfVoters`, `TestHostWithStalledRaftVolumeGivesUpItsVotes`,
`TestVMKeepsItsRouteWhenMostVotersAreCutFromGateways`, `TestUnfitHostsAreVotersOnlyUpToMinimum`.
