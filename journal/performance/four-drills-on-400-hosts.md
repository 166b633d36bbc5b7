# Four drills on 400 hosts

This continues [the first eleven runs](where-the-time-goes.md), and counts its tables in the same way.

## The questions

One machine has no tunnel that drops packets, and carries a tenth of the fleet under its full load. So these need the 93 machines of run 11 again:

1. With fewer datagrams per gateway, does `ferrowood` pass, and what remains of the pause's tail?
2. Do creates, `evac status` and `evac vm list` meet their targets now?
3. Do `ferrowood-crash`, `ferrowood-three-zones` and `zone-reclaim` hold at 400 hosts? None of them has run on this release.

## Every run

Each ran once, with seed 1 at scale 1/256, with 12 gateways and five hosts per machine of eight cores. `zone-reclaim` got the `max_datagram_rate` of the other three. The drill now keeps 200 creates in flight, and kept 100 before.
In all runs no acknowledged write was lost, no two instances acted, and no connection or memory of a live VM was damaged. **All failed their drill.**

| Run | Scenario | Build | Live | Pause p50, p99 | Restart | Creates | Worst status, list | Why it failed |
|---|---|---|---|---|---|---|---|---|
| 12 | `ferrowood` | 39e29ec4 | 722 of 722 | 30 ms, 557 ms | 4.3 s | 9.2 s | 0.92, 0.62 s | The pause, and 26 cutovers without a probe |
| 13 | `ferrowood-crash` | 39e29ec4 | | 50 ms, 1.5 s | 12.3 s, of 613 | 11.2 s | 3.2, 1.4 s | The pause, and 1 cutover without a probe |
| 14 | `zone-reclaim` | 752d47e2 | 1,190 of 1,301 | 50 ms, 2.9 s | 9.2 s | 12.9 s | 1.3, 2.6 s | Live VMs, the pause, 57 gaps in the evidence, and no convergence |
| 15 | `ferrowood-three-zones` | 752d47e2 | 601 of 601 | 40 ms, 358 ms | | 15.1 s | 1.4, 1.1 s | The pause, and 1 cutover without a probe |

**A wrong guess about the machines.** Before run 14 the eight machines that had lost most CPU time to their hypervisor in run 12 were replaced. Others then lost up to 62%.
The loss moves with the load, so the rented machines probably share processors with each other, and choosing them gains little.

## Run 12: the wave and its limit

Seconds from the first notice.

| Until | Measured | Link limit | CPU limit | Measured over the higher limit |
|---|---|---|---|---|
| All VMs moved | 22.6 | 13.7 (a-29) | 5.86 (machine 63) | 1.65 |
| All hosts released | 33.7 | 13.7 (a-29) | 9.61 (machine 65) | 2.46 |

Phases, in seconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| VM created, from the first call | 6000 | 3.44 | 7.61 | 8.62 | 9.17 | 3.89 |
| Host: notice seen | 48 | 0.04 | 0.07 | 0.11 | 0.11 | 0.04 |
| Host: first transfer | 48 | 0.13 | 0.28 | 0.36 | 0.36 | 0.14 |
| Host: VMs moved | 48 | 5.88 | 13.9 | 20.6 | 20.6 | 7.59 |
| Host: disk copies safe | 48 | 24.8 | 27.7 | 33.6 | 33.6 | 24.9 |
| Host: votes moved | 48 | 25.5 | 32.3 | 33.5 | 33.5 | 26.5 |
| Host: released | 48 | 25.7 | 33.3 | 33.7 | 33.7 | 26.9 |
| Redundancy of a VM restored, from the first notice | 3008 | 23.5 | 31.5 | 35.5 | 39.5 | 23.8 |
| VM restarted, from its fault | 15 | 4.23 | 4.24 | 4.26 | 4.26 | 4.23 |

Steps of a migration, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| queued, from the notice | 722 | 1238 | 3780 | 11503 | 12459 | 1734 |
| preparing | 1069 | 0.00 | 62.7 | 319 | 1673 | 33.9 |
| precopy | 1069 | 908 | 3040 | 25752 | 47416 | 1919 |
| cutover | 1069 | 0.00 | 50.8 | 119 | 320 | 11.3 |
| postcopy | 1069 | 0.00 | 0.00 | 0.00 | 237 | 0.39 |
| forwarding | 1069 | 0.00 | 68.9 | 118 | 149 | 28.7 |

Single operations, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| Request, late warm-up | 2411545 | 4.14 | 11.3 | 47.1 | 3917 | 8.77 |
| Request to an evacuating VM | 29629 | 11.5 | 22.9 | 47.3 | 452 | 13.5 |
| Disk write | 2265275 | 14.0 | 48.9 | 330 | 74087 | 86.1 |
| Disk write of a stationary VM, from time 0 | 1393828 | 12.0 | 34.0 | 117 | 4552 | 19.9 |
| Pause | 1090 | 30.3 | 57.1 | 557 | 18027 | 96.5 |
| CreateVM | 6000 | 253 | 448 | 836 | 1587 | 285 |
| GetStatus (evac status) | 96 | 228 | 795 | 925 | 925 | 376 |
| ListVMs (evac vm list) | 7 | 462 | 619 | 619 | 619 | 462 |

The time of the revoked hosts.

|  | Until a host's VMs have moved | Until 90% are released |
|---|---|---|
| waiting for disk replicas to leave | 0% | 39% |
| computing | 19% | 21% |
| sending | 63% | 20% |
| waiting for a CPU | 5% | 9% |
| waiting for votes to leave | 0% | 6% |
| waiting for transfers that leave the link idle | 11% | 3% |
| disk | 0% | 2% |
| waiting for a migration to start | 1% | 0% |

The last hosts.

| Host | VMs moved | Released | VMs, disks, votes | Link time of memory, and with disks | Machine: busy, stolen, benchmark | Faults | Largest shares until the VMs had moved |
|---|---|---|---|---|---|---|---|
| a-70 | 20.6 | 23.9 | 16, 45, 211 | 6.19, 7.01 | 83: 44%, 4%, 0.38 ms |  | 35% sending; 23% computing; 16% waiting for a migration to start |
| a-29 | 20.4 | 24.3 | 21, 46, 228 | 11.6, 11.7 | 42: 50%, 4%, 0.39 ms | 1 aborted migrations | 59% sending; 21% computing; 12% waiting for transfers that leave the link idle |
| a-7 | 15.3 | 23.7 | 14, 49, 243 | 6.12, 6.26 | 20: 39%, 4%, 0.42 ms |  | 41% sending; 30% waiting for transfers that leave the link idle; 22% computing |
| a-50 | 14.2 | 26.4 | 17, 46, 237 | 4.11, 4.26 | 63: 52%, 0%, 0.41 ms | revoke of a-82 at t=2.188s; 1 aborted migrations | 32% sending; 28% waiting for transfers that leave the link idle; 27% computing |
| a-41 | 13.9 | 33.7 | 14, 44, 192 | 4.90, 5.20 | 54: 42%, 8%, 0.41 ms | revoke of a-70 at t=2.119s; revoke of c-107 at t=2.200s; 2 aborted migrations | 38% sending; 28% waiting for transfers that leave the link idle; 25% computing |
| a-12 | 5.22 | 33.6 | 15, 45, 216 | 3.64, 4.36 | 25: 39%, 3%, 0.41 ms |  | 81% sending; 13% computing; 5% waiting for transfers that leave the link idle |
| a-65 | 4.58 | 33.6 | 14, 44, 238 | 3.37, 3.96 | 78: 38%, 4%, 0.39 ms |  | 78% sending; 11% computing; 10% waiting for transfers that leave the link idle |
| a-87 | 7.25 | 33.6 | 14, 45, 229 | 3.25, 3.46 | 20: 36%, 4%, 0.42 ms | revoke of a-2 at t=2.123s | 47% sending; 26% computing; 20% waiting for transfers that leave the link idle |
| a-4 | 7.64 | 33.3 | 15, 43, 201 | 5.34, 5.80 | 17: 41%, 0%, 0.45 ms | revoke of a-110 at t=2.086s; revoke of a-70 at t=2.119s; 1 aborted migrations | 70% sending; 21% computing; 6% waiting for transfers that leave the link idle |
| a-47 (median) | 5.88 | 23.9 | 14, 46, 225 | 3.06, 3.20 | 60: 31%, 0%, 0.37 ms |  | 55% sending; 26% waiting for transfers that leave the link idle; 16% computing |

The machines during the wave.

| Machine | Role | CPUs | Busy (warm-up) | Stolen | Pressure: CPU, disk, memory | Benchmark, ms | MB/s | Packets/s | Dropped |
|---|---|---|---|---|---|---|---|---|---|
| 9 | gateways and clients | 8 | 37% (39%) | 30% | 45%, 0%, 0% | 0.41 | 16.6 | 25354 | 0 |
| 6 | gateways and clients | 8 | 37% (39%) | 28% | 41%, 0%, 0% | 0.41 | 15.3 | 25680 | 0 |
| 12 | gateways and clients | 8 | 41% (39%) | 23% | 41%, 0%, 0% | 0.41 | 14.8 | 26347 | 0 |
| 4 | gateways and clients | 8 | 44% (39%) | 15% | 40%, 0%, 0% | 0.40 | 15.7 | 26681 | 0 |
| 10 | gateways and clients | 8 | 51% (47%) | 4% | 39%, 0%, 0% | 0.35 | 15.4 | 26703 | 0 |
| 3 (median of 12) | gateways and clients | 8 | 39% (39%) | 3% | 23%, 0%, 0% | 0.36 | 14.3 | 26477 | 0 |
| 18 | hosts | 8 | 37% (31%) | 42% | 49%, 8%, 0% | 0.39 | 47.2 | 22492 | 0 |
| 39 | hosts | 8 | 39% (30%) | 33% | 45%, 12%, 0% | 0.41 | 26.2 | 20376 | 0 |
| 81 | hosts | 8 | 35% (33%) | 33% | 39%, 10%, 0% | 0.41 | 17.2 | 16254 | 0 |
| 30 | hosts | 8 | 51% (37%) | 17% | 46%, 8%, 0% | 0.39 | 37.6 | 24696 | 0 |
| 16 | hosts | 8 | 48% (32%) | 14% | 39%, 7%, 0% | 0.42 | 43.1 | 25264 | 0 |
| 19 (median of 80) | hosts | 8 | 39% (31%) | 5% | 21%, 3%, 0% | 0.38 | 27.7 | 18645 | 0 |
| 0 | no nodes | 8 | 11% (6%) | 3% | 3%, 0%, 0% | 0.35 | 3.02 | 9044 | 0 |

## Run 12: what it shows

- **No machine dropped a packet.** A gateway handled 24,600 to 26,000 datagrams/s in the wave, as in the warm-up. [Fewer nudges and probes](../packets/gateway-datagrams.md) came in one build, so this run does not separate their gains.
- **The median pause fell from 53 to 30 ms, and the 90th percentile from 118 to 57 ms,** with [the commit out of the pause](../migration/confirmed-handoff.md). A pause is the longest gap between a probe's replies during the whole migration.
- **The tail is one machine.** It lost 51% of its CPU time in the warm-up and could not keep up with its packets. evac moved VMs off its hosts, live, but their connections had gaps of up to 18 s in the pre-copy, with cutovers of 61 and 171 ms in the two cases examined.
  The 26 cutovers without a probe were all in the warm-up, and the 25 that were examined came from that machine and one other.

| Migrations | Count | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| In the warm-up | 84 | 43 | 563 | 18,027 | 18,027 |
| From revoked hosts | 736 | 30 | 47 | 122 | 428 |
| Later rebalancing | 296 | 30 | 61 | 205 | 746 |

These rows include aborted attempts. Even the second misses 100 ms. Eight of its nine worst pauses were of one host, c-106.

## Runs 13 and 15: what they show

Their warm-up lasts 20 and 30 s, so the first standby copies are still being filled: the median machine carried 74 MB/s, against 28 in run 12, and some lost 45 to 61% of their CPU time.
The worst pause of run 13, 5.4 s, was of a rebalancing move whose cutover took 25 ms, while its host reported an unreachable gateway. The other gaps, and the two cutovers without a probe, were not traced.

## Run 14: the wave and its limit

Seconds from the first notice.

| Until | Measured | Link limit | CPU limit | Measured over the higher limit |
|---|---|---|---|---|
| All VMs moved | 33.8 | 23.0 (a-42) | 14.5 (machine 29) | 1.46 |
| All hosts released | 33.8 | 23.7 (a-55) | 14.5 (machine 29) | 1.42 |

Phases, in seconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| VM created, from the first call | 6000 | 4.63 | 9.66 | 11.2 | 12.9 | 5.04 |
| Host: notice seen | 76 | 0.05 | 0.12 | 0.80 | 0.80 | 0.08 |
| Host: first transfer | 76 | 0.18 | 0.43 | 1.40 | 1.40 | 0.25 |
| Host: VMs moved | 76 | 25.6 | 29.6 | 30.0 | 30.0 | 23.1 |
| Host: disk copies safe | 76 | 20.7 | 23.2 | 26.9 | 26.9 | 19.3 |
| Host: votes moved | 76 | 14.0 | 16.2 | 17.2 | 17.2 | 13.5 |
| Host: released | 76 | 25.7 | 29.6 | 30.0 | 30.0 | 23.9 |
| Redundancy of a VM restored, from the first notice | 5211 | 22.6 | 42.6 | 62.2 | 102 | 25.4 |
| VM restarted, from its fault | 153 | 1.39 | 5.27 | 7.78 | 9.24 | 2.50 |

Steps of a migration, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| queued, from the notice | 1192 | 1340 | 9876 | 20250 | 24615 | 2934 |
| preparing | 2217 | 45.6 | 156 | 563 | 1472 | 66.2 |
| precopy | 2217 | 3682 | 13205 | 26707 | 95295 | 5843 |
| cutover | 2217 | 0.00 | 78.9 | 446 | 1410 | 34.1 |
| postcopy | 2217 | 0.00 | 0.00 | 305 | 6418 | 17.6 |
| forwarding | 2217 | 64.8 | 118 | 407 | 1565 | 78.6 |

Single operations, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| Request, late warm-up | 2411591 | 5.99 | 22.4 | 1344 | 480620 | 253 |
| Request to an evacuating VM | 172909 | 20.3 | 90.3 | 1333 | 50454 | 146 |
| Disk write | 6486171 | 19.3 | 84.4 | 6457 | 362150 | 299 |
| Disk write of a stationary VM, from time 0 | 5524353 | 18.9 | 82.7 | 6735 | 307668 | 277 |
| Pause | 2371 | 50.1 | 185 | 2906 | 9195 | 163 |
| CreateVM | 6000 | 269 | 674 | 1894 | 4625 | 374 |
| GetStatus (evac status) | 353 | 400 | 767 | 841 | 1276 | 471 |
| ListVMs (evac vm list) | 96 | 655 | 887 | 2630 | 2630 | 700 |

The time of the revoked hosts.

|  | Until a host's VMs have moved | Until 90% are released |
|---|---|---|
| sending | 55% | 54% |
| computing | 26% | 26% |
| waiting for a CPU | 12% | 12% |
| waiting for transfers that leave the link idle | 6% | 5% |
| waiting for disk replicas to leave | 0% | 2% |

The last hosts.

| Host | VMs moved | Released | VMs, disks, votes | Link time of memory, and with disks | Machine: busy, stolen, benchmark | Faults | Largest shares until the VMs had moved |
|---|---|---|---|---|---|---|---|
| a-79 | 30.0 | 30.0 | 18, 18, 157 | 8.73, 8.80 | 92: 51%, 42%, 0.44 ms | 7 aborted migrations | 41% sending; 34% computing; 18% waiting for a CPU |
| a-91 | 29.7 | 29.8 | 17, 52, 213 | 16.9, 17.4 | 24: 57%, 14%, 0.41 ms | set_link of b-60 at t=0.578s; 6 aborted migrations | 66% sending; 25% computing; 7% waiting for a CPU |
| a-85 | 29.6 | 29.7 | 14, 49, 242 | 16.1, 17.3 | 18: 63%, 10%, 0.45 ms | pause of c-16 at t=3.034s; resume of c-16 at t=5.067s; 2 aborted migrations | 62% sending; 27% computing; 9% waiting for a CPU |
| a-43 | 29.6 | 29.8 | 16, 49, 246 | 13.6, 13.8 | 56: 55%, 17%, 0.38 ms | set_link of b-30 at t=0.578s; 8 aborted migrations | 52% sending; 28% computing; 14% waiting for a CPU |
| a-40 | 29.6 | 29.6 | 13, 46, 231 | 7.74, 8.04 | 53: 46%, 43%, 0.41 ms | set_link of b-91 at t=0.578s; 6 aborted migrations | 34% sending; 32% computing; 28% waiting for a CPU |
| a-129 | 29.5 | 29.7 | 17, 48, 217 | 8.60, 9.05 | 62: 48%, 39%, 0.40 ms | pause of c-94 at t=3.034s; resume of c-94 at t=5.067s; 4 aborted migrations | 38% sending; 36% computing; 22% waiting for a CPU |
| a-32 (median) | 25.6 | 25.7 | 15, 47, 231 | 11.3, 11.6 | 45: 64%, 9%, 0.40 ms | 1 aborted migrations | 51% sending; 32% computing; 15% waiting for a CPU |

The machines during the wave.

| Machine | Role | CPUs | Busy (warm-up) | Stolen | Pressure: CPU, disk, memory | Benchmark, ms | MB/s | Packets/s | Dropped |
|---|---|---|---|---|---|---|---|---|---|
| 4 | gateways and clients | 8 | 52% (44%) | 6% | 42%, 0%, 0% | 0.37 | 18.3 | 28719 | 0 |
| 10 | gateways and clients | 8 | 51% (39%) | 2% | 39%, 0%, 0% | 0.38 | 18.4 | 28226 | 0 |
| 7 | gateways and clients | 8 | 45% (38%) | 7% | 37%, 0%, 0% | 0.37 | 17.3 | 28413 | 0 |
| 9 | gateways and clients | 8 | 44% (41%) | 8% | 32%, 0%, 0% | 0.37 | 15.1 | 29390 | 0 |
| 12 | gateways and clients | 8 | 49% (45%) | 3% | 37%, 0%, 0% | 0.38 | 21.8 | 29210 | 0 |
| 5 (median of 12) | gateways and clients | 8 | 43% (42%) | 6% | 32%, 0%, 0% | 0.38 | 14.8 | 28089 | 0 |
| 92 | hosts | 8 | 50% (40%) | 43% | 77%, 14%, 0% | 0.45 | 21.8 | 23656 | 1178 |
| 26 | hosts | 8 | 45% (42%) | 48% | 75%, 18%, 0% | 0.42 | 22.5 | 30780 | 0 |
| 61 | hosts | 8 | 36% (25%) | 56% | 70%, 20%, 0% | 0.41 | 23.9 | 28504 | 327 |
| 53 | hosts | 8 | 45% (39%) | 44% | 69%, 14%, 0% | 0.41 | 23.1 | 25305 | 0 |
| 47 | hosts | 8 | 26% (25%) | 61% | 60%, 13%, 0% | 0.39 | 23.7 | 22161 | 0 |
| 51 (median of 80) | hosts | 8 | 49% (33%) | 15% | 45%, 8%, 0% | 0.39 | 33.6 | 30017 | 0 |
| 0 | no nodes | 8 | 16% (7%) | 4% | 4%, 0%, 0% | 0.36 | 4.24 | 11751 | 0 |

## Run 14: what it shows

- 111 VMs did not stay live, of which 17 were suspended and kept their memory. The median host needed 25.6 s of its notice, and the link limit of the busiest was 23 s.
- **Disk repair never ended.** The five hosts of a machine that lost 62% of its CPU time were seldom reported as slow, because only complete replicas count towards that. Writers removed their replicas for lag, 900 times in three minutes on one host.
  That made them the emptiest hosts of the short zone, so they received the next replicas. Ten minutes after the last event, 56 problems of convergence remained.

## The next question

Writers now report a host whose replicas keep leaving their logs, and an evacuation judges a congested standby host by its offer. Does `zone-reclaim` converge and keep more VMs live with that, and does
`ferrowood` suffer from the new reports? The loop needed hundreds of writers and one slow machine among 80, which one machine cannot provide.
