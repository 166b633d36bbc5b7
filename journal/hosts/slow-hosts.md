# Slow hosts: a local score, signs of life and hold times

## Problem

In a drill of 400 hosts on 5e8de8cd, five machines were short of CPU time. 25 VMs restarted although their hosts recovered within 30 s. Writers on those machines
removed 241 replicas of other hosts, a creation failed with an error that blamed three healthy hosts, and hosts alternated between evacuating and staying. No condition
covered slowness, so the machines kept receiving VMs. Only a timely UDP echo counted as contact, and every host trusted its own timeouts.

Scripts on the real programs reproduce each effect with five to seven agents. The numbers before are from the analysis of that drill. The numbers after are from a shared
machine of 32 cores, with all scripts running at once.

| Fault | Before | After |
|---|---|---|
| Heartbeats held for 7 s, or 1% of a CPU for 15 s | 12 of 12 VMs evicted | 0, unless the CPU limit begins with a complete stop; see below |
| A gateway drops a host's packets for 7 s of every 8 | 5 evacuations in 40 s | 1 |
| The same for all hosts | 35 identical log lines | 0 |
| 30% loss on a writer's link for 40 s | 11 to 20 removals of healthy replicas | 0 |
| One of seven hosts is stopped for 1 s of every 1.05 s | Not reported; p90 of a creation 682 to 884 ms | `host_slow`, 0 of 21 new VMs; p90 173 and 174 ms |
| Creations through an agent that runs every 1.5 s | Errors blame healthy hosts | Errors name the agent |
| A backlog at a gateway's packet port | Warning about the fence port | None |
| A replica stalls 8 s after a 2 s outage of the writer | The write takes 32 s | 2.0 s |
| A replica gets 2 Mbit/s, or stalls for 0.7 s at a time | Never reported | `host_slow` in the check at 34 s with stalls, which had replaced the replica at 94 s |

## The local score

| Input | Verdict |
|---|---|
| Lateness of the heartbeat timer | Used: 3 points for 300 ms or more. Steal time and throttling show in it, so neither is read. The timer now also runs without peers, because an empty host attracts new VMs. |
| The fraction of suspect peers, as Lifeguard suggests | Rejected on paper. A suspicion needs three bad intervals in a row, so at 30% loss few peers are suspect at any time. A zone loss would raise it on healthy hosts. |
| Gaps in the heartbeats of most peers that are heard | Used: 1 point. It needed a sequence number per peer, and a flag that reports a gap to the sender. A gap of any length is one loss, so an outage does not count as lasting loss. |
| Stale echoes from most peers | They extend timeouts, but add no points. A host that cannot send is partitioned, and should not stay avoided afterwards. |
| The duration of the storage probe | Rejected on paper. A threshold without a comparison would fire on every host of a busy test machine. |

A clean tick takes one point away, and a host is slow from 9 points until it has none. One freeze and one outage together give about 8.

Four first versions failed:

- **Multiplying the writer's timeouts by 8 was not enough.** With 30% loss it still removed replicas 7 times, none of them suspect. Connections failed for more than
  8 s, and a failing replica has a timeout of 1 s. At the highest factor a lost connection now counts as a missing answer, which gave 0.
- **The VMs of a lossy host did not leave.** In 11 of 16 simulated seeds they were still there after 3 minutes, because the source aborted each migration after 1.5 s without
  the target's heartbeat. `IsSilent` now applies the factor for both writers and migrations.
- **The first suspicion came before the first point.** In 2 of 12 seeds a writer removed a replica 2 s after the loss began. Losses with a third of the peers now double
  the timeouts at once. With few peers such an early removal remains possible.
- **A lossy writer reported a healthy replica as slow,** once in the first run. One of its connections is always the worst. A slow host now reports nobody.

Reads through a healthy agent still took up to 440 ms, twice the delay of a hedge, and one of four runs had a p90 of 374 ms. A request first asks the last known leader, which
was the slow host. A slow host now counts as tried already. The maxima of four runs were then 38 to 56 ms.

Peers do not remember whom they have suspected. The host's own condition and the placer's 40 ms limit for stragglers kept all 21 new VMs away, and a memory of suspicions
would let a slow observer shun healthy hosts.

## Random loss that looked like a policer

`TestSlowHostGetsNoNewWorkAndItsVMsLeaveLive/lossy` failed on a few schedules, with a move of over 3 minutes or without `host_slow` after 10 s. Neither failure occurred in 80 further schedules, so I traced
the slowest runs that passed.

**The move.** No migration was aborted in the slowest run. It sent 20 kB/s, and its guest was throttled to 1%. The link estimator takes lost probes for a policer, and raises the rate only after an
interval without a loss. With 30% loss it therefore stayed at its minimum, 0.5% of the link.

| Option | Verdict |
|---|---|
| A higher minimum for losses without a queue | Rejected on paper. A policer may leave less than 1% of a burstable link. |
| Ignore losses while the host is lossy | Rejected on paper. A policer or an overload also drops heartbeats, and needs the lower rate. |
| **Subtract the losses that ten intervals at the minimum still have** | Chosen. A policer adds losses above those, so it still bounds the rate. The measurement expires after 10 s. |

| From the start of the drain until both VMs have left; the test allows about 113 s | Schedules | Best | Median | Worst |
|---|---|---|---|---|
| Before | 83 | 6 s | 86 s | 107 s |
| After | 20 | 17 s | 31 s | 65 s |

**The detection.** A path shows a loss in only about four of five ticks. With six peers, a tick in ten therefore has no majority, and delays the verdict by two ticks. Most of those are ties, which now
keep the score of a host that is not slow yet. The detection remains a matter of probability, and the gain of this rule was not measured.

## Signs of life

The effective silence is the time since the latest sign of life, but at least the silence less 15 s. One function thus serves evictions, suspensions of addresses, lost disks and any failover timeout.

| Candidate | Verdict |
|---|---|
| Any traffic within the last 4 s | Rejected. Traffic just before a crash would delay its detection. Only what arrives while the host is suspect counts. |
| Any new heartbeat | Rejected. A host that sends but receives nothing cannot serve, and would keep its VMs down for 19 s instead of 5. The echo must advance, or the sender must report a late timer. |
| The answer to a call | Used. The health check already calls suspect hosts every second. A host that sends no heartbeats refuses that call, or a start that keeps failing would postpone its failover. |
| TCP acknowledgments alone | Used only if the host's last heartbeat said that it is slow or late. For every host, each freeze would cost 19 s of outage, and `scenarios/faults.yaml` allows 10 s. |

Acknowledgments were at first left out. With 1% of a CPU, 2 of 4 runs then evicted 10 and 12 of 12 VMs. In one the host had reported its slowness before it fell silent for 4 s, which
acknowledgments now cover. In the other it was silent from the first moment, and logged nothing for about 10 s. To its peers that is a freeze, and it still costs the VMs.

A sign also resumes a suspended address. Otherwise the VM would keep its memory but lose its route from 4.7 s on. In the simulation, 12 s without heartbeats leave no gap above 1 s.
An owner that leads its VM's groups is not evicted for missing heartbeats at all, which 1 of 16 seeds showed. Its Raft messages arrive, so it keeps its route.

## Replicas that are always last

A writer could remove such a replica, but the leader prefers a former host for the replacement, and other disks would each have to find out again. The writer therefore sets a flag in
its heartbeats to that host, which becomes `host_slow` and drains. The price is about 90 s of slow writes.

The 32 s stall came from a peak that counted for up to a minute, whatever had caused it. It now halves every 2 s, and each write keeps the value from its own first confirmation.

## Hold times

A tracker held only "avoided", so one returned probe ended an evacuation. It now holds the severity that it has reached, unless most hosts become degraded. Slow hosts drain in batches by
their rank among the gossiped ones. The existing limit for lost gateways was unsuitable: it stops all evacuations once more than 1% of the hosts have the condition.

## A starvation that looked like a freeze

With 1% of a CPU from the first moment, one of two further runs evicted 7 of 12 VMs. Its logs were not kept. The first explanation was a complete stop of over 4 s, which
no peer can tell from a freeze. **That was wrong.** Three of seven new runs failed, and four of the seven had a trace of the agent's CPU time and of its peers' views:

- The agent ran in almost every period of 100 ms, about 40 ms in all during the 4 s before the eviction.
- Its peers saw a current TCP acknowledgment throughout, but no flag for a late timer until 4.2 to 4.7 s.

So its timer was less than 300 ms late. The likely cause is that Go runs a due timer at the next switch of goroutines, whereas the goroutine that reads the heartbeats waits behind all the disk work. The
agent then sends heartbeats with an old echo, as a host does that receives nothing. The arrival of those heartbeats was not traced.

| Option | Assessment |
|---|---|
| **Count the acknowledgments once the agent has run during the suspicion** | Chosen. A heartbeat shows that it runs, and an acknowledgment that it can receive. 8 of 8 runs passed. |
| Count the acknowledgments of any host for 3 s | Every freeze would cost 7.8 s instead of 4.8, of the 10 s that the scenarios allow. Not built. |
| Heartbeats from the keeper, which has no backlog | It would need the cluster's keys. Not built. |

A host that does not run at all for 4 s still loses its VMs, unless it was slow before.
