# The full wave on 400 hosts

[Later runs](where-the-time-goes.md) have their own entry. **`ferrowood` did not pass in these.** In the last of them, [run 21](#runs-19-to-22), every VM stayed live, but the worst host
took 33.1 s, the pause and commit latency targets were missed, 68 migrations had no pause sample and "one sender" failed
for 17 VMs. The fixes that followed have not run on the full fleet. The sections before that one describe runs 1 to 18.
Every figure here is at scale 1/256 (97.7 Mbit/s links), seed 1.

## Setup

400 hosts on 400 rented virtual machines, and 12 eight-core machines for the gateways and clients.
Traffic between machines passes a user-space tunnel that uses the machines' own cores. The round
trip is at least 2 ms between any two, so `zone_rtt` was not added. Processor speed varies by up to
a factor of 2, and some machines lose half of their time to neighbours.

The plan was one core per host. In run 1 such a host had no idle time before any notice: 25% agent,
7% guests, 35% tunnel, 25% stolen. The full runs therefore have two cores per host.

## Targets in runs 5 to 11

| Target | Measured | Run | Met |
|---|---|---|---|
| All VMs live | 729 of 729 | 8 | yes |
| Worst host done in 30 s | 22.1 s; the first 40 hosts in 11.7 s | 8 | yes |
| Pause p99 at most 100 ms | 2,668 ms (p50 209 ms); without standby 350 ms (p50 71 ms) | 8, 10 | **no** |
| Every promise intact | All eight hold, but the evidence check fails for 36 unprobed cutovers. Runs 5 and 6 each broke "one sender" once | 8 | **partly** |
| Without standby, all live in 120 s | 725 of 725 in 61.2 s, in a shortened scenario | 10 | yes |
| No voter on a revoked host at its deadline | 0 replicas, by the hosts' own counts | 5, 6, 8, 10 | yes |
| Control traffic under 2% of a dying host's link | 0.98% on the worst host | 8 | yes |
| Commit latency p99 under 50 ms | 110 ms over 27,171 commits | 8 | **no** |
| A wave over three zones loses no group, write or VM | 622 of 622 live; durability and convergence hold; the run failed for other reasons | 6 | yes |
| 40 hosts crash: all VMs answer in 20 s | 597 VMs, the last after 9.3 s | 9 | yes |
| No election storm | 2,047 elections won; the 40 hosts led about 1,800 groups | 9 | yes |
| 6,000 VMs created in 2 minutes | 10.6 to 20.2 s | 5 to 11 | yes |
| `evac vm list` in 1 s | 0.53 to 0.98 s, 6 calls under load | 5 | barely |
| `evac status` in 1 s | 0.13 to 0.44 s, 6 calls; its API call at most 0.87 s in any full run | 5 | yes |

## Every run

Runs 1 to 4 are rehearsals with a tenth of the fleet, shorter phases and 2 or 6 gateways. Run 10 is
`ferrowood` with a warm-up of 10 s, a duration of 70 s and no final crash.

| Run | Commit | Scenario | Hosts × cores | Live | Worst host | Pause p50 / p99 | Commit p99 | Verdict |
|---|---|---|---|---|---|---|---|---|
| 1 | c3466e8 | rehearsal | 40 × 1 | 72/72 | 33.2 s | 897 / 2,058 ms | | failed: time, pause |
| 2 | d64e517 | rehearsal | 40 × 2 | 63/77 | 119.8 s | 229 / 733 ms | | failed: 14 VMs restarted, time, pause |
| 3 | 91bf1d5 | rehearsal, with the slow machine of run 2 revoked | 40 × 2 | 92/92 | 25.3 s | 187 / 466 ms | 124 ms | failed: pause |
| 4 | 91bf1d5 | rehearsal | 40 × 1 | | | | | stopped before its report; one source took all of its targets for silent |
| 5 | c608c08 | `ferrowood` | 400 × 2 | 726/726 | 22.7 s | 2,399 / 14,278 ms | 149 ms | failed: pause, 1 stale packet, 417 cutovers unprobed |
| 6 | c608c08 | `ferrowood-three-zones` | 400 × 2 | 622/622 | 17.8 s | 249 / 12,492 ms | 106 ms | failed: pause, 1 stale packet, 263 cutovers unprobed |
| 7 | c608c08 | `ferrowood-crash`, then `ferrowood --no-standby` | 400 × 2 | | | | | could not run: the tunnels of run 6 still existed; the second was stopped while it waited |
| 8 | cf776a2 | `ferrowood` | 400 × 2 | 729/729 | 22.1 s | 209 / 2,668 ms | 110 ms | failed: pause, 36 cutovers unprobed |
| 9 | cf776a2 | `ferrowood-crash` | 400 × 2 | | | | | **passed** |
| 10 | cf776a2 | shortened `ferrowood --no-standby` | 400 × 2 | 725/725 | 61.2 s | 71 / 350 ms | 115 ms | failed: pause |
| 11 | cf776a2 | `ferrowood-three-zones` | 400 × 2 | | 24.1 s | | | no verdict: the machine budget ended 60 s into the final checks; all 40 hosts were evacuated, with no restart event |

An unprobed cutover has no pause sample, so the percentiles of runs 5, 6 and 8 are too low. The
longest probe gap of run 8 was 10.3 s.

## What the runs found

**A slow processor looked like a full link (run 2).** One revoked machine lost 55% of its time to a
neighbour. Its probes to all peers were late, which the link estimator takes for a queue, and sending
less did not help. The host moved 3 of 17 VMs in 120 s. The estimator now ignores delays below 8 times
the lateness of its own timer. The same machine then moved 17 VMs in 25 s.

**A notice stalled all guests of a small host (run 3).** The VMs of one host had equal pauses, of 120
to 400 ms, although their cutovers were seconds apart: 15 queued migrations began their handshakes and
hashing at once. The starts are now at least 300 ms / processors apart, and hashing leaves half of the
threads free.

**One thread limited each gateway (runs 5 and 6).** A write to the TUN device runs the kernel's
forwarding path, and here the client's TCP input too, on the calling thread. At about 14,000 packets a
second per gateway the 16 MiB socket buffer filled and dropped packets, and TCP backed off for up to
75 s. The first guess, the machines' tunnel, was wrong: it dropped nothing. Gateways now shard these
writes by VM over up to four threads. In run 8, 11 of 12 gateways had dropped nothing 30 s after the
notices, and the p99 of disk writes fell from 20 s to 306 ms.

**A gateway that lags can pass an old epoch (runs 5 and 6).** In each run one packet of the source
reached a client 121 or 182 ms after the target's first reply; the checker allows 100 ms. The likely
cause is that the packet waited in one gateway's socket, ahead of the announcement, while the reply
took another gateway. A live migration does not wait for the gateways. A frozen gateway reproduces it, and
[route-leases.md](../packets/route-leases.md) has the fix.

**Back-to-back drills collided (run 7).** The kernel frees a sandbox's tunnels some seconds after its
end. The testbed now waits for that.

## The pause in run 8

The pause in run 8 depends on the machine of the VM's clients, taken here from the migration's source:

| Client machine | Migrations | Pause p50 | Longest gap |
|---|---|---|---|
| 0, which is also the coordinator | 90 | 1,983 ms | 10,340 ms |
| 3, 6 and 10 | 225 | 326 to 757 ms | 2,384 ms |
| The other eight | 430 | 85 to 188 ms | 775 ms |

33 of the 36 unprobed cutovers belong to machine 0, the only one whose gateway dropped packets. Their
probes had started. Probably a lost reply of the old epoch was retransmitted only after the sample's window.

## After run 11

A rehearsal now has 36 hosts, 540 VMs, one gateway, a warm-up of 55 s, four notices and one revoked target.
Its gateway carries the load of one of the 12 in `ferrowood`. The coordinator has its own machine, except in
run 14. Runs 12 to 16 logged each commit and sync in a temporary patch. In all six rehearsals every VM stayed
live, every promise held, every cutover was probed, and the verdict was "failed: pause".

| Run | Commit | Machines for hosts | Worst host | Pause p50 / p99 | Pauses over 100 ms | Commit p99 |
|---|---|---|---|---|---|---|
| 12 | d316fb5 | 36 × 2 cores | 13.0 s | 51 / 155 ms | 7 of 76 | 59 ms |
| 13 | 0d87a87 | 36 × 2 | 15.3 s | 70 / 244 ms | about a third | 39 ms |
| 14 | 0d87a87 | 9 × 8 | 14.6 s | 46 / 129 ms | 1 of 77 | 57 ms |
| 15 | df17347 with 56736e4, clients at normal priority | 36 × 2 | 17.4 s | 40 / 171 ms | 1 of 75 | 31 ms |
| 16 | df17347 with 56736e4 | 36 × 2, those of run 15 | 8.8 s | 34 / 109 ms | 1 of 82 | 37 ms |
| 17 | 4d7469c, `ferrowood` | 134 × 6, for 400 hosts | | | | could not run |
| 18 | 01db44c | 36 × 2 | 18.9 s | 34 / 152 ms | 1 of 75 | 50.1 ms |

The commit p99 is interpolated in buckets that double. The exact values of runs 12 to 16 were 51, 33, 42, 27
and 34 ms. Each run but 16 had new machines, so differences between rows include the machines.

**Slow commits came from one burst (run 12).** A proposal waited for the event loop for 6 ms at p99, and a sync
took 10 to 15 ms, so neither explained it. The slow commits began 90 ms after the notices, when every disk with
a replica on a revoked host changed its replica set, and every change was published to the catalog. Spreading
the repairs over 3 s and publishing a replacement's steps together took the exact p99 from 51 to 33 ms (run 13);
the two were not measured apart. The repairs [start at once again](wave-overload.md), because waiting costs durability. In run 14 the remaining
burst was the summaries of new leaders, which now wait too. Run 18 had no patch, so its 50.1 ms are unexplained.

**The client machine limited run 13.** Its sources measured cutovers of 9 to 47 ms, while the client machine
lost a quarter of its time to neighbours and used 1.6 times the CPU of run 12. The guess that the clients'
raised priority starved the machine's tunnel was wrong: run 16, with that priority, was no worse than run 15.
The gateway now wakes one thread less for most packets ([overlay-data-path.md](../packets/overlay-data-path.md)).

**The pauses that remain are on the hosts.** A gap that coincides with gaps of other hosts' VMs points to the
clients; none of the three did. Run 15: a post-copy of a VM that dirties 4 GiB/s at full scale. Run 16: a cutover to a
host on which other VMs stalled too. Run 18: repeated gaps of one VM on its target, in the second after its
migration had ended, while that machine lost half of its time to neighbours. Three samples in 232 are 1.3%, against the 1% that the limit allows.

**Run 17 ended in its setup.** Starting 413 machines takes about five minutes, which the budget did not cover, so
three hosts, one of each zone, shared a machine. 6,000 VMs were created in 19.9 s, none refused. One client machine
then lost 40 to 55% of its time to neighbours, and sent 5,500 packets a second where the other eleven sent 13,000 to
17,500. Its connections were not open after the drill's timeout of 90 s. The gateway of that commit made it worse, or
may have caused it: its first fix for late packets collapsed under overload ([route-leases.md](../packets/route-leases.md)).
The rest of the budget did not cover another start and run.

## Runs 19 to 22

By estimate, one host per machine of two cores would have cost 195 core-hours, 40% of them for the start of 413 machines, and 185
were available. Above 256 machines the tunnel also delays the first packet to a peer. A host needs 0.6 to 0.9 cores with
its tunnel, so five hosts now share a machine of eight (`--host-machines 80`). They have no delay between them and share one disk.

All machines have one size, so any can take any role. Each first runs a loop of work and short sleeps for 8 s. The 12
fastest get the gateways, and the slowest 9 of 101 are dropped: they reached 35 to 67% of the best one's rate. This does not last. Machines
that lost no time in that test lost up to a third of it a minute later. The drill's setup now also waits while VMs keep becoming ready.

| Run | Commit | Scenario | Hosts / machines | Live | Worst host | Pause p50 / p99 | Commit p99 | Core-hours | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 19 | a2ae68d | rehearsal, two gateways | 65 / 13 | 126/126 | 15.2 s | 31 / 103 ms | 44 ms | 7.8 | failed: pause |
| 20 | a2ae68d with logs of syncs and dials | rehearsal, warm-up of 40 s | 65 / 13 | 119/119 | 25.6 s | 31 / 69 ms | 46 ms | 6.1 | **passed** |
| 21 | 873e9ae | `ferrowood`, debug log | 400 / 80 | 726/726 | 33.1 s | 77 / 6,341 ms | 87 ms | 115 | failed: time, pause, 17 stale packets, 68 cutovers unprobed |
| 22 | 873e9ae | shortened `ferrowood --no-standby` | those of run 21 | 724/724 | 47.5 s | 67 / 183 ms | 50.0 ms | 33 | failed: pause, 71 cutovers unprobed |

The first start of run 19 ended at once, on an empty peer list. Run 20 was to explain the two cutovers of over 100 ms in run 19.
It found no single cause: the commit took 10 ms at p50 and 49 ms at most, and the longest gaps were on the machines that lost
most time to neighbours.

### Each gateway stalled twice a second

On the ten healthy gateways of run 22 the gap at the cutover was 26 ms at p50, as in run 20. But the longest gap elsewhere in a
migration was 64 ms against 27. Those gaps began at the wall-clock multiples of 500 ms, for all VMs of a gateway at once, where the
probe's median round trip rose from 5 to 33 ms. Its size depended on the gateway and not on the host: the five sources behind one gateway
had 40 to 42 ms, the four behind another 18 to 19. At that instant a gateway sent a heartbeat to each of 400 agents, renewed 6,000
leases under the lock that packets need, and received the announcements that heartbeats trigger. No rehearsal had enough hosts to show it.

Heartbeats are now spread over the interval, about 16 at a time (22a326c). An agent's ID selects its slot, so all gateways still cost it
one wake-up. The remaining budget allowed only a smaller test: 400 hosts on 12 machines, 500 VMs, one gateway, 40 notices, no standby.
All six alternating runs passed.

| | Before | After |
|---|---|---|
| Median round trip in the 25 ms after a tick, ms; 4 to 6 at other times | 11, 12, 10 | 9, 8, 6 |
| Pause p50, ms | 34, 35, 30 | 36, 34, 31 |
| Longest pause, ms | 71, 62, 45 | 57, 54, 52 |

With a twelfth of the routes the stall was small to begin with, and the pause did not change measurably. **The gain with 6,000 VMs is
therefore expected, not measured.**

### Saturated client machines

Probes add 100 requests a second per migrating VM, which can double the load of a client machine. In run 22 one machine with 92 such VMs
saturated: one process of its virtual network stayed at 80 to 90% of a core, and gaps reached 44 s. In run 21 another lost a third of
its time at the moment of the notices; it and the same machine as in run 22 had a median pause of about 6 s. All of the 40 unprobed cutovers
that each report lists belong to these machines. On the other ten, 83 of 632 pauses exceeded 100 ms in run 21, and 12 of 606 in run 22.

The product made it worse. A source waits up to 6 s for every gateway to acknowledge a redirect, and repeated it to two sockets every 80 ms.
In run 21, 207 migrations waited to the end, which by calculation sent a saturated machine up to 5,000 more datagrams a second. The backoff now
grows to 500 ms (8c2a4b2), which leaves 18 of 79 transmissions. This is not measured either. The wait also counts as evacuation time: the first
40 hosts needed at least 8.4 s, against 2.5 s in run 20.

### The 17 stale packets

They were seen 2.4 to 15 s after the new epoch's first reply, all on the client machine that lost a third of its time. Hosts had moved
their replies from its late gateway to the other eleven, whose machines forwarded them to it through the tunnel. The capture recorded such a packet twice,
behind its gateway and again behind the tunnel. On all eleven other machines, the last packet of each old epoch preceded the new epoch's
first reply. The history cannot tell whether the late ones came from the tunnel or from the local gateway. That gateway's leases last 3 s, which
makes the tunnel likely. The capture now ignores the tunnel (bc61ae6), so a repetition would be the gateway's. Run 21 keeps its verdict.

### The worst host

It was one of the 8 targets, revoked 2 s after the first 40. Six of its VMs moved without a standby copy: 236 MB, or 19 s of its link, after 13 s for the other
VMs and its disks. Two had arrived just before, from the copy that this host held. A holder drops its copies at its own notice, which is the
likely reason for the other four. The other seven targets took 15.8 to 26.6 s.

## What is left

- A run of the full fleet with the three changes above, and `ferrowood-three-zones` and `ferrowood-crash` with neighborhoods.
- One slow client machine of twelve spoils 8% of the samples, and selection before the run does not prevent it. Clients
  need machines of their own, or more than the 12 of the gateways.
- A holder under notice could keep serving its standby copies until it is released.
- A migration whose redirect a gateway never acknowledges is live, but its source logs an error instead of its result.
