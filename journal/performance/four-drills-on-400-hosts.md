# Four drills on 400 hosts

This continues [the first eleven runs](where-the-time-goes.md), and counts its tables in the same way.

## The questions

One machine has no tunnel that drops packets, and carries a tenth of the fleet under its full load. So these need the 93 machines of run 11 again:

1. With fewer datagrams per gateway, does `ferrowood` pass, and what remains of the pause's tail?
2. Do creates, `evac status` and `evac vm list` meet their targets now?
3. Do `ferrowood-crash`, `ferrowood-three-zones` and `zone-reclaim` hold at 400 hosts? None of them has run on this release.

## Every run

Each ran once, with seed 1 at scale 1/256, with 12 gateways and five hosts per machine of eight cores. `zone-reclaim` got the `max_datagram_rate` of the other three. The drill now keeps 200 creates in flight, and kept 100 before.
No two instances acted in any run. In runs 12 to 16 no acknowledged write was lost, and no connection or memory of a live VM was damaged; [run 17](#run-17-what-it-shows) could not check that for every VM. **All failed their drill.**

| Run | Scenario | Build | Live | Pause p50, p99 | Restart | Creates | Worst status, list | Why it failed |
|---|---|---|---|---|---|---|---|---|
| 12 | `ferrowood` | 39e29ec4 | 722 of 722 | 30 ms, 557 ms | 4.3 s | 9.2 s | 0.92, 0.62 s | The pause, and 26 cutovers without a probe |
| 13 | `ferrowood-crash` | 39e29ec4 | | 50 ms, 1.5 s | 12.3 s, of 613 | 11.2 s | 3.2, 1.4 s | The pause, and 1 cutover without a probe |
| 14 | `zone-reclaim` | 752d47e2 | 1,190 of 1,301 | 50 ms, 2.9 s | 9.2 s | 12.9 s | 1.3, 2.6 s | Live VMs, the pause, 57 gaps in the evidence, and no convergence |
| 15 | `ferrowood-three-zones` | 752d47e2 | 601 of 601 | 40 ms, 358 ms | | 15.1 s | 1.4, 1.1 s | The pause, and 1 cutover without a probe |
| 16 | `ferrowood` | 7b15d0ba with 8da6ef5e and e2e06f2d | 723 of 723 | 30 ms, 2.7 s | 4.6 s | 12.5 s | 1.9, 1.1 s | The pause, and 23 cutovers without a probe |
| 17 | `zone-reclaim` | As run 16 | 1,185 of 1,305 | 49 ms, 3.7 s | 46 s | 12.3 s | 1.0, 1.1 s | Live VMs, the pause, the restart time, and 622 VMs that the final checks did not reach |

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

## Run 16: the wave and its limit

Runs 16 and 17 had 93 other machines.

Seconds from the first notice.

| Until | Measured | Link limit | CPU limit | Measured over the higher limit |
|---|---|---|---|---|
| All VMs moved | 10.9 | 7.32 (a-28) | 3.46 (machine 26) | 1.49 |
| All hosts released | 48.3 | 13.4 (c-56) | 13.6 (machine 18) | 3.56 |

Phases, in seconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| VM created, from the first call | 6000 | 4.88 | 10.4 | 11.7 | 12.5 | 5.36 |
| Host: notice seen | 48 | 0.04 | 0.07 | 0.24 | 0.24 | 0.04 |
| Host: first transfer | 48 | 0.13 | 0.39 | 0.57 | 0.57 | 0.20 |
| Host: VMs moved | 48 | 6.40 | 9.13 | 9.77 | 9.77 | 6.65 |
| Host: disk copies safe | 48 | 23.7 | 41.9 | 48.1 | 48.1 | 24.8 |
| Host: votes moved | 48 | 40.6 | 45.3 | 47.8 | 47.8 | 37.4 |
| Host: released | 48 | 40.7 | 47.0 | 48.3 | 48.3 | 37.8 |
| Redundancy of a VM restored, from the first notice | 3080 | 17.2 | 25.2 | 49.2 | 57.2 | 19.0 |
| VM restarted, from its fault | 17 | 4.45 | 4.55 | 4.56 | 4.56 | 4.47 |

Steps of a migration, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| queued, from the notice | 723 | 1329 | 4135 | 6388 | 7903 | 1766 |
| preparing | 1002 | 33.3 | 63.6 | 253 | 761 | 34.5 |
| precopy | 1002 | 1104 | 3196 | 8666 | 21502 | 1606 |
| cutover | 1002 | 0.00 | 52.1 | 103 | 167 | 13.6 |
| postcopy | 1002 | 0.00 | 0.00 | 0.00 | 343 | 0.34 |
| forwarding | 1002 | 53.3 | 103 | 143 | 253 | 58.5 |

Single operations, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| Request, late warm-up | 2412263 | 5.24 | 13.6 | 51.0 | 364 | 7.77 |
| Request to an evacuating VM | 30416 | 12.1 | 34.2 | 2507 | 4271 | 111 |
| Disk write | 2477957 | 16.2 | 69.0 | 5604 | 64638 | 255 |
| Disk write of a stationary VM, from time 0 | 1588883 | 13.2 | 43.5 | 7298 | 64638 | 293 |
| Pause | 995 | 29.7 | 82.8 | 2661 | 6231 | 157 |
| CreateVM | 6000 | 339 | 646 | 1099 | 1742 | 389 |
| GetStatus (evac status) | 116 | 335 | 788 | 1007 | 1913 | 429 |
| ListVMs (evac vm list) | 12 | 486 | 671 | 1131 | 1131 | 543 |

The time of the revoked hosts.

|  | Until a host's VMs have moved | Until 90% are released |
|---|---|---|
| waiting for disk replicas to leave | 0% | 31% |
| waiting for votes to leave | 0% | 29% |
| computing | 22% | 16% |
| sending | 66% | 13% |
| waiting for a CPU | 4% | 8% |
| waiting for transfers that leave the link idle | 7% | 1% |
| disk | 0% | 1% |

The last hosts.

| Host | VMs moved | Released | VMs, disks, votes | Link time of memory, and with disks | Machine: busy, stolen, benchmark | Faults | Largest shares until the VMs had moved |
|---|---|---|---|---|---|---|---|
| a-41 | 9.77 | 17.8 | 14, 43, 199 | 4.22, 4.27 | 54: 43%, 6%, 0.37 ms |  | 45% sending; 26% computing; 18% waiting for transfers that leave the link idle |
| a-65 | 9.47 | 40.8 | 13, 44, 217 | 3.99, 4.15 | 78: 33%, 5%, 0.41 ms | revoke of a-20 at t=2.166s; 1 aborted migrations | 44% sending; 31% computing; 13% waiting for transfers that leave the link idle |
| a-72 | 9.22 | 44.6 | 15, 46, 216 | 5.88, 6.41 | 85: 32%, 3%, 0.36 ms | revoke of a-29 at t=2.203s | 64% sending; 20% computing; 13% waiting for transfers that leave the link idle |
| a-87 | 9.16 | 43.1 | 15, 44, 190 | 3.97, 4.56 | 20: 38%, 13%, 0.43 ms |  | 49% sending; 36% computing; 10% waiting for a CPU |
| a-49 | 9.13 | 41.5 | 17, 46, 207 | 5.72, 5.78 | 62: 29%, 18%, 0.37 ms | revoke of a-61 at t=2.266s; 1 aborted migrations | 65% sending; 23% computing; 6% waiting for a CPU |
| a-12 | 7.45 | 48.3 | 17, 45, 219 | 4.93, 5.33 | 25: 43%, 4%, 0.41 ms |  | 67% sending; 22% computing; 7% waiting for transfers that leave the link idle |
| a-4 | 6.81 | 47.9 | 15, 45, 210 | 4.36, 4.50 | 17: 34%, 20%, 0.39 ms | revoke of a-29 at t=2.203s | 65% sending; 24% computing; 5% waiting for a CPU |
| a-66 | 4.62 | 47.6 | 14, 46, 198 | 3.42, 3.66 | 79: 34%, 18%, 0.44 ms |  | 75% sending; 16% computing; 5% waiting for transfers that leave the link idle |
| a-47 | 5.32 | 47.1 | 14, 43, 192 | 3.08, 4.35 | 60: 48%, 16%, 0.46 ms |  | 72% sending; 21% computing; 4% waiting for transfers that leave the link idle |
| a-106 | 9.12 | 47.0 | 15, 44, 189 | 7.12, 8.17 | 39: 44%, 10%, 0.42 ms | revoke of b-85 at t=2.219s; 1 aborted migrations | 81% sending; 16% computing; 2% waiting for transfers that leave the link idle |
| a-86 (median) | 6.40 | 35.5 | 17, 46, 201 | 4.26, 4.69 | 19: 32%, 5%, 0.35 ms |  | 73% sending; 21% computing; 4% waiting for transfers that leave the link idle |

The machines during the wave.

| Machine | Role | CPUs | Busy (warm-up) | Stolen | Pressure: CPU, disk, memory | Benchmark, ms | MB/s | Packets/s | Dropped |
|---|---|---|---|---|---|---|---|---|---|
| 11 | gateways and clients | 8 | 32% (38%) | 50% | 54%, 0%, 0% | 0.37 | 19.5 | 28218 | 0 |
| 12 | gateways and clients | 8 | 35% (36%) | 32% | 41%, 0%, 0% | 0.39 | 15.1 | 26237 | 0 |
| 4 | gateways and clients | 8 | 39% (38%) | 15% | 35%, 0%, 0% | 0.37 | 17.5 | 26434 | 0 |
| 8 | gateways and clients | 8 | 37% (35%) | 16% | 32%, 0%, 0% | 0.38 | 15.0 | 26724 | 0 |
| 2 | gateways and clients | 8 | 46% (45%) | 5% | 34%, 0%, 0% | 0.40 | 14.4 | 26558 | 0 |
| 9 (median of 12) | gateways and clients | 8 | 40% (40%) | 11% | 30%, 0%, 0% | 0.37 | 14.6 | 26275 | 0 |
| 68 | hosts | 8 | 31% (28%) | 55% | 58%, 17%, 0% | 0.42 | 24.9 | 19224 | 0 |
| 51 | hosts | 8 | 46% (36%) | 36% | 59%, 13%, 0% | 0.42 | 33.5 | 22276 | 0 |
| 23 | hosts | 8 | 34% (31%) | 46% | 49%, 12%, 0% | 0.41 | 40.8 | 21663 | 0 |
| 82 | hosts | 8 | 36% (32%) | 43% | 50%, 11%, 0% | 0.39 | 37.0 | 23276 | 0 |
| 44 | hosts | 8 | 43% (30%) | 34% | 52%, 12%, 0% | 0.47 | 36.5 | 23820 | 0 |
| 36 (median of 80) | hosts | 8 | 43% (27%) | 6% | 26%, 3%, 0% | 0.38 | 37.9 | 23625 | 0 |
| 0 | no nodes | 8 | 16% (8%) | 6% | 5%, 0%, 0% | 0.43 | 3.13 | 9445 | 0 |

Pauses in milliseconds, by the machine of the gateway and its clients.

| Machine | Count | Half | Last | Busy | Stolen | Dropped packets |
|---|---|---|---|---|---|---|
| 1 | 214 | 30.5 | 82.8 | 42% | 8% | 0 |
| 2 | 24 | 26.9 | 503 | 46% | 5% | 0 |
| 3 | 9 | 28.8 | 69.0 | 42% | 9% | 0 |
| 4 | 213 | 65.2 | 3495 | 39% | 15% | 0 |
| 5 | 15 | 28.3 | 47.2 | 42% | 7% | 0 |
| 6 | 14 | 24.5 | 66.0 | 34% | 0% | 0 |
| 7 | 265 | 28.2 | 176 | 41% | 3% | 0 |
| 8 | 35 | 26.4 | 63.5 | 37% | 16% | 0 |
| 9 | 9 | 23.6 | 33.0 | 40% | 11% | 0 |
| 10 | 208 | 28.1 | 119 | 37% | 6% | 0 |
| 11 | 6 | 1711 | 18570 | 32% | 50% | 0 |
| 12 | 4 | 31.0 | 63.2 | 35% | 32% | 0 |

## Run 16: what it shows, and what stands in the way

- **The worst host moved its VMs in 9.8 s, against 20.6 s in run 12,** and the wave took 1.5 times its link limit. The likely cause is that [VMs avoid the hosts that a wave may reach next](../migration/waves-in-a-full-fleet.md); it was not measured alone.
- **The release takes 3.6 times its limit.** It waits on purpose until the VMs have had the links, and on slow hosts.
- The new reports of slow hosts did no visible harm. At most 13 hosts were not ready in the warm-up, on 7 machines in the whole run, and no VM restarted without a crash.
- **The pause's tail is two gateways.** Three gateways of the revoked zone served 687 moves, with longest pauses of 83, 119 and 176 ms. The fourth, on machine 4, had gaps of up to 3.5 s from 4 to 9 s into the wave.
  Its machine lost over 20% of its CPU time from 4 s on, and dropped no packet at its tunnel; where the packets waited was not traced. Machine 11 lost 50%, and had the gap of 18.6 s.

Two things stand in the way of a p99 of 100 ms. A gateway [keeps its pools while it is late](../packets/gateway-datagrams.md), because moving them overloaded the next one, so its clients wait with it.
And the rented machines lose up to 60% of their CPU time under this load, so the testbed has always some such gateway or host. A pass needs either dedicated processors for the gateways, or a rule that moves
a late gateway's pools only to gateways with spare capacity.

## Run 17: the wave and its limit

Seconds from the first notice.

| Until | Measured | Link limit | CPU limit | Measured over the higher limit |
|---|---|---|---|---|
| All VMs moved | 34.0 | 26.1 (a-41) | 16.9 (machine 74) | 1.30 |
| All hosts released | 34.5 | 26.7 (a-79) | 17.1 (machine 74) | 1.29 |

Phases, in seconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| VM created, from the first call | 6000 | 4.97 | 9.98 | 11.2 | 12.3 | 5.28 |
| Host: notice seen | 76 | 0.05 | 0.10 | 0.35 | 0.35 | 0.06 |
| Host: first transfer | 76 | 0.19 | 0.34 | 0.77 | 0.77 | 0.21 |
| Host: VMs moved | 76 | 20.9 | 29.5 | 29.5 | 29.5 | 20.3 |
| Host: disk copies safe | 76 | 18.5 | 20.7 | 22.8 | 22.8 | 17.0 |
| Host: votes moved | 76 | 13.2 | 15.3 | 16.3 | 16.3 | 12.6 |
| Host: released | 76 | 26.0 | 30.0 | 30.0 | 30.0 | 23.3 |
| Redundancy of a VM restored, from the first notice | 4784 | 22.9 | 42.9 | 54.4 | 70.4 | 25.3 |
| VM restarted, from its fault | 140 | 4.35 | 7.50 | 41.2 | 46.3 | 4.63 |

The time of the revoked hosts.

|  | Until a host's VMs have moved | Until 90% are released |
|---|---|---|
| sending | 76% | 67% |
| computing | 15% | 15% |
| waiting for the end of forwarding | 0% | 6% |
| waiting for a CPU | 4% | 5% |
| waiting for transfers that leave the link idle | 4% | 3% |
| waiting for disk replicas to leave | 0% | 1% |
| disk | 0% | 1% |

The machines during the wave.

| Machine | Role | CPUs | Busy (warm-up) | Stolen | Pressure: CPU, disk, memory | Benchmark, ms | MB/s | Packets/s | Dropped |
|---|---|---|---|---|---|---|---|---|---|
| 2 | gateways and clients | 8 | 57% (67%) | 25% | 67%, 0%, 0% | 0.45 | 18.4 | 45386 | 23659 |
| 10 | gateways and clients | 8 | 49% (31%) | 18% | 49%, 0%, 0% | 0.43 | 30.5 | 32295 | 0 |
| 4 | gateways and clients | 8 | 45% (37%) | 18% | 44%, 0%, 0% | 0.39 | 17.5 | 28451 | 0 |
| 12 | gateways and clients | 8 | 39% (42%) | 18% | 33%, 0%, 0% | 0.37 | 13.2 | 26248 | 0 |
| 11 | gateways and clients | 8 | 51% (40%) | 6% | 38%, 0%, 0% | 0.36 | 33.5 | 74369 | 9584 |
| 7 (median of 12) | gateways and clients | 8 | 49% (43%) | 3% | 36%, 0%, 0% | 0.36 | 17.9 | 28001 | 0 |
| 36 | hosts | 8 | 60% (33%) | 25% | 70%, 14%, 0% | 0.46 | 36.5 | 35444 | 0 |
| 71 | hosts | 8 | 47% (33%) | 39% | 66%, 14%, 0% | 0.40 | 28.8 | 29844 | 0 |
| 22 | hosts | 8 | 49% (32%) | 35% | 65%, 17%, 0% | 0.48 | 34.8 | 28540 | 0 |
| 89 | hosts | 8 | 49% (33%) | 36% | 65%, 16%, 0% | 0.51 | 34.2 | 29604 | 0 |
| 26 | hosts | 8 | 68% (39%) | 15% | 70%, 12%, 0% | 0.40 | 36.6 | 34780 | 0 |
| 50 (median of 80) | hosts | 8 | 57% (29%) | 6% | 45%, 5%, 0% | 0.37 | 43.4 | 38349 | 0 |
| 0 | no nodes | 8 | 19% (6%) | 13% | 7%, 0%, 0% | 0.45 | 4.03 | 10741 | 0 |

The gateways, with the late warm-up in parentheses.

| Gateway | Machine | Cores | Datagrams/s | Client packets/s |
|---|---|---|---|---|
| gateway-0 | 1 | 1.67 (1.36) | 27284 (25243) | 58687 (30805) |
| gateway-1 | 2 | 1.15 (1.20) | 34254 (45894) | 26068 (27362) |
| gateway-2 | 3 | 1.63 (1.51) | 27018 (26233) | 26522 (26601) |
| gateway-3 | 4 | 1.61 (1.42) | 27445 (25460) | 51087 (28624) |
| gateway-4 | 5 | 1.75 (1.47) | 26720 (25719) | 28700 (42330) |
| gateway-5 | 6 | 1.49 (1.38) | 27226 (26074) | 28015 (28331) |
| gateway-6 | 7 | 1.67 (1.51) | 26934 (25580) | 49853 (31309) |
| gateway-7 | 8 | 1.67 (1.59) | 26535 (26192) | 27754 (33139) |
| gateway-8 | 9 | 1.79 (1.68) | 26178 (25900) | 24608 (24753) |
| gateway-9 | 10 | 1.67 (1.33) | 30888 (26261) | 66184 (43037) |
| gateway-10 | 11 | 1.95 (1.53) | 33708 (26767) | 72200 (33508) |
| gateway-11 | 12 | 1.61 (1.60) | 24804 (25845) | 24626 (24889) |

Pauses in milliseconds, by the machine of the gateway and its clients.

| Machine | Count | Half | Last | Busy | Stolen | Dropped packets |
|---|---|---|---|---|---|---|
| 1 | 498 | 39.7 | 667 | 47% | 0% | 0 |
| 2 | 57 | 2045 | 236303 | 57% | 25% | 23659 |
| 3 | 46 | 29.9 | 196 | 42% | 0% | 0 |
| 4 | 402 | 55.0 | 439 | 45% | 18% | 0 |
| 5 | 58 | 32.6 | 5318 | 46% | 5% | 0 |
| 6 | 42 | 37.0 | 157 | 38% | 16% | 0 |
| 7 | 354 | 63.2 | 959 | 49% | 3% | 0 |
| 8 | 76 | 36.7 | 814 | 43% | 1% | 0 |
| 9 | 49 | 29.3 | 181 | 45% | 2% | 0 |
| 10 | 358 | 841 | 16641 | 49% | 18% | 0 |
| 11 | 56 | 44.6 | 234 | 51% | 6% | 9584 |
| 12 | 53 | 36.0 | 655 | 39% | 18% | 0 |

## Run 17: what it shows

- **Disk repair ended.** No disk was degraded at 79 s, against 42 in run 14, and the fleet converged at 511 s. In between, hosts on slow machines kept becoming degraded and recovering. The machines differ from run 14's, so this does not isolate the fix.
- **A gateway's machine was overloaded from the setup on, and never recovered.** Machine 2 handled 46,000 datagrams/s in the warm-up against a budget of 24,000, and dropped packets. The seeding took five minutes instead of 15 s.
  Why it exceeded its budget was not traced, and **a regression since run 14 is not excluded.** Gateways claimed pools 448 times, of which 384 at the start.
- The final checks did not reach 622 disks and 120 memories. **Their content is unknown.** Those disks account for all 1,244 violations of durability, two each, so no checked block was wrong.
  The 450 VMs that did not answer at the end, the 14 unresponsive connections, the 681 bystanders and the restart of 46 s fit that gateway's 500 VMs and its neighbours, but were not traced one by one.
- 1,185 VMs stayed live, no more than in run 14, and 1,219 kept their memory. The checker counts a VM that never answers again as not live, so the two fixes of the evacuation have no clean figure.

What stands in the way of `zone-reclaim` is therefore the same late gateway as in run 16, and then the 7% of the VMs that lose their memory.
