# The full wave on 400 machines

**`ferrowood` does not pass yet.** Every VM stays live and the worst host is done in 22 s, but the
pause and commit latency targets are missed, and 36 migrations have no pause sample. Every figure
here is at scale 1/256 (97.7 Mbit/s links), seed 1.

## Setup

400 hosts on 400 rented virtual machines, and 12 eight-core machines for the gateways and clients.
Traffic between machines passes a user-space tunnel that uses the machines' own cores. The round
trip is at least 2 ms between any two, so `zone_rtt` was not added. Processor speed varies by up to
a factor of 2, and some machines lose half of their time to neighbours.

The plan was one core per host. In run 1 such a host had no idle time before any notice: 25% agent,
7% guests, 35% tunnel, 25% stolen. The full runs therefore have two cores per host.

## Targets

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
took another gateway. A live migration does not wait for the gateways. It did not recur in runs 8 and
10, but nothing rules it out while a gateway is overloaded.

**Back-to-back drills collided (run 7).** The kernel frees a sandbox's tunnels some seconds after its
end. The testbed now waits for that.

## What is left

The pause in run 8 depends on the machine of the VM's clients, taken here from the migration's source:

| Client machine | Migrations | Pause p50 | Longest gap |
|---|---|---|---|
| 0, which is also the coordinator | 90 | 1,983 ms | 10,340 ms |
| 3, 6 and 10 | 225 | 326 to 757 ms | 2,384 ms |
| The other eight | 430 | 85 to 188 ms | 775 ms |

33 of the 36 unprobed cutovers belong to machine 0, the only one whose gateway dropped packets. The
next steps are a coordinator without clients, and a profile of the gateway under 9,000 probes a second.
They will not be enough for 100 ms on these machines: in the first seconds of a notice a two-core
source has under a quarter of its time idle, and the agents of two sampled sources measured cutovers
of 10 to 141 ms. The commit latency probably has the same cause; that was not isolated.
