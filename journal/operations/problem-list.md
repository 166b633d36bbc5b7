# One list of problems

## Problem

Three programs each decided what was wrong: the command line from counts, the alert rules from gauges that group leaders
exported, and the dashboard from its own choice of fields. All three relied on the part that had failed. With every holder of a
disk gone, its group had no leader to publish or count anything, so the VM stayed `running` and every loss gauge was 0. The opposite
error existed too: one agent's timeout on a catalog shard was called a lost majority, with advice to force a recovery.

## Who finds out that a group is unavailable

| Option | Verdict |
|---|---|
| Count the voters that answer, from the catalog's summary | Wrong both ways. Restarted voters answer but cannot vote, the disk group can have other voters than the summary, and one cut link looks like a dead voter. |
| A linearizable read of each group | Right, but wakes 45,000 idle groups per listing at 15,000 VMs, and a timeout still says nothing about the group. |
| Hosts report their leaderless replicas | Misses a group that has no replica left, which is the worst case. |
| Hosts report the groups that they lead; the voters of the rest are asked whom they follow | Chosen. It is positive evidence, wakes nothing, and tells "I cannot reach the leader" from "there is none". |

A follower is believed only if its leader cannot be asked, because an unverified replica never campaigns and would name a deposed
leader forever. A replica that lost its leader less than 2 s ago counts as electing. Advice to recover also waits until gossip has
given up on every silent agent, since gossip probes indirectly and so sees past a cut link. The first version judged that from the
list of hosts alone. A test caught it advising a recovery 5 s after a crash: the list was cached from just before.

## Who collects for the metrics

A snapshot calls every host, so one per scrape would be a million calls per interval at 1,000 agents (arithmetic).

| Option | Verdict |
|---|---|
| The leader of a catalog shard | Silent exactly when it is needed. |
| Only the first agents by ID export the list | Alerts reset whenever those hosts are revoked, or are not scraped yet. |
| Every agent exports counts that it fetches from the first agent that answers | Chosen: two small calls per scrape, and 40 more series per agent. |

In the simulation, without VMs, one scrape of every agent sent 71, 90 and 113 kB in all for 10, 20 and 40 hosts. Larger
fleets were not measured.

The first plan was `max` over the agents. But a partitioned agent that Prometheus still reaches becomes its own coordinator and
truthfully sees every disk lost; from inside, that cannot be told from the loss of all other hosts. Prometheus can tell, because
dead agents are not scraped. So the rules take the median, which needs the zeros to be exported too.

## What is not a problem

`evac status --check` gates rolling restarts, so the list has only what a repair or an operator will end. Left out: a host that
is `down` (normal on spot hosts, and what it held has its own problems), a silent host that had announced its end, accepted disk risk,
quarantined copies, outdated releases and negative slack without a notice. Released hosts are not listed at all: a thousand a day
would bury the failures. Only tokens that the cluster has signed count as refused joins, or any stranger could raise an alert.

## False figures

- `EvacCapacityNeeded` fired on ordinary revocations because its gauge counted VMs whose first search was still running.
  Placement needs that figure, so the gauge got another: VMs for which a search has failed.
- The slack stayed positive for a VM with a cordoned standby holder. The plan added the holder's rate to the source's, although
  both cross the target's one link, and its only bound for that case ended when the first migration began. The forecast now bounds
  each target's link. It is kept apart from the plan, whose order of transfers should not change for a report.

## Testing the rules

The rules are evaluated by `promtool` on real scrapes. Prometheus as a Go library would have added its dependencies to the
product's module. Each scrape is declared to last a minute, so `for: 15m` costs 17 scrapes. The test of ordinary revocations uses true time.
