# Where the time of a wave goes

This entry has the runs 1 to 11 of `ferrowood` on 400 hosts. The [later runs](four-drills-on-400-hosts.md) have an entry of their own.

## Questions that one machine cannot answer

One machine of 32 cores carries 120 hosts, and only with the load on a sample of the VMs. Its hosts share one kernel, one disk and one
set of CPUs, so it cannot tell a slow host from a busy testbed. These questions need `ferrowood` at its own size, 400 hosts and 6,000 VMs:

1. Do 12 gateways carry the fleet's packets through a wave?
2. How far is the wave from the limit of its links, and which hosts form its tail?
3. Do creates, `evac status` and `evac vm list` meet their targets when every host takes part?

A host needs 0.6 to 0.9 cores there ([earlier runs](full-wave.md#runs-19-to-22)), so the smallest fleet that answers them has 93 machines of eight cores:
80 with five hosts each, 12 with a gateway and its clients, and one for the coordinator.

The first runs at that size collapsed in their setup, which 5e8de8cd survives on the same machines. That adds a question: which change causes it? It needs machines
that share a slow network, but perhaps not all of them, so it is asked first of a quarter of the fleet on 24 machines.

Five hosts behind one tunnel leave no reserve of packets, so the three questions above need machines with fewer hosts: 200 of four cores with two hosts each.

## Every run

All are `ferrowood` at scale 1/256, seed 1, each run once. The machines are rented virtual machines. Their traffic passes a single-threaded tunnel in user space, with a round trip of
at least 3 ms. Their speed varies by up to a factor of 2, and some lose half of their CPU time to neighbours. Together the runs cost 800 core-hours.

| Run | Build | Hosts per machine | Outcome |
|---|---|---|---|
| 1 | c0f69e63 | 5 on 8 cores | 29 creates failed on a machine that lost 59% of its time. Then a [storm of probes](../hosts/control-traffic-budgets.md), 16,000 datagrams/s per agent. No verdict. |
| 2 | 402ef0bc, with budgets for probes | 5 | Creates in 33 s. The seeding raised round trips to 1.9 s; 15,000 changes of disk members, 83% of one agent's replicas without a leader. No verdict. |
| 3 | 5e8de8cd | 5 | Could not start: the tunnels of run 2 still existed. |
| 4 | 402ef0bc with the first disk protocol | 5 | Collapsed like run 2, within 15 s of the seeding. |
| 5 | 5e8de8cd | 5 | **Passed its setup**: creates in 32 s, round trips of 22 ms, no Raft message in the warm-up. Stopped there. |
| 6 | Like run 4, without scheduling groups | 5 | Collapsed. |
| 7 | 97fd073b without relays, slow hosts keep leading | 5 | Collapsed. |
| 8 | Like run 4, a quarter of the fleet | 5 | Passed its setup. Stopped there. |
| 9 | Like run 4, without relays and without the slow score | 5 | About 20 hosts became suspect, and round trips stayed at 100 to 190 ms. Stopped after 55 s of seeding. |
| 10 | f76473c2 with timeouts that follow the round trip and disk members judged relative to all peers | 2 on 4 cores | **Reached a verdict: failed,** at the gateways. |
| 11 | c1a243ff with eb2841ea and an early form of 07993a95; pools stay with a late gateway | 5 | **Every VM live, every promise held. Failed** on the pause and on 57 cutovers without a probe. |

**Wrong guesses.** The scheduling groups, the relays and the transfer of leaderships from slow hosts each looked like the one cause of the collapse, and switching them off did not prevent it.
One run of each cannot separate a cause from the luck of the machines, and the search ended without one. Run 10 changed both the code and the machines. Run 11 then survived five hosts per machine, once.

## Run 10: the wave and its limit

Seconds from the first of 48 notices, for 741 VMs. The link limit is the busiest host's bulk bytes over its link rate, plus the delay of its notice; it takes every byte that was sent as necessary.
Full copies of all non-zero memory would need 57.1 s. The CPU limit is the busiest machine's CPU time above that of the warm-up, over the CPUs that were idle then.

| Until | Measured | Link limit | CPU limit | Measured over the higher limit |
|---|---|---|---|---|
| All VMs moved | 24.1 | 14.8 (a-26) | 12.2 (machine 138) | 1.63 |
| All hosts released | 45.2 | 15.2 (a-26) | 22.6 (machine 138) | 2.00 |

Phases, in seconds. A host's phases count from its own notice.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| VM created, from the first call | 6000 | 7.61 | 14.5 | 16.2 | 18.1 | 7.77 |
| Host: notice seen | 48 | 0.06 | 0.16 | 0.83 | 0.83 | 0.09 |
| Host: first transfer | 48 | 0.15 | 0.43 | 1.28 | 1.28 | 0.22 |
| Host: VMs moved | 48 | 6.07 | 13.2 | 24.1 | 24.1 | 7.79 |
| Host: disk copies safe | 48 | 28.2 | 35.4 | 41.7 | 41.7 | 28.8 |
| Host: votes moved | 48 | 31.8 | 39.6 | 45.1 | 45.1 | 31.9 |
| Host: released | 48 | 32.4 | 40.3 | 45.2 | 45.2 | 32.6 |
| Redundancy of a VM restored, from the first notice | 3196 | 27.6 | 31.6 | 35.8 | 47.8 | 25.9 |
| VM restarted, from its fault | 12 | 21.4 | 41.5 | 47.1 | 47.1 | 24.2 |

Steps of a migration, in milliseconds, from polls every 10 to 50 ms. The count includes the moves that rebalanced the fleet afterwards.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| queued, from the notice | 741 | 1277 | 4917 | 10014 | 13669 | 2099 |
| preparing | 1016 | 22.5 | 71.3 | 199 | 351 | 32.0 |
| precopy | 1016 | 1471 | 4107 | 6694 | 12562 | 2023 |
| cutover | 1016 | 55.0 | 107 | 196 | 445 | 65.9 |
| postcopy | 1016 | 0.00 | 0.00 | 0.00 | 906 | 0.89 |
| forwarding | 1016 | 101 | 119 | 159 | 632 | 102 |

Single operations, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| Request, late warm-up | 2412373 | 15.4 | 124549 | 301363 | 400843 | 30255 |
| Request to an evacuating VM | 39248 | 78.1 | 16024 | 219583 | 382933 | 10842 |
| Disk write | 1337897 | 56.4 | 229038 | 325345 | 422126 | 66076 |
| Disk write of a stationary VM, from time 0 | 488875 | 177301 | 272562 | 335778 | 421685 | 168008 |
| Pause | 693 | 195 | 4215 | 41502 | 92627 | 2094 |
| CreateVM | 6000 | 242 | 397 | 748 | 3485 | 271 |
| GetStatus (evac status) | 159 | 450 | 990 | 1193 | 1278 | 560 |
| ListVMs (evac vm list) | 6 | 758 | 835 | 835 | 835 | 755 |

The time of the revoked hosts, sampled every 250 ms. An interval counts as sending while the link is busy, then as the agent's CPU time, then as its time in the run queue.
The rest is disk if a thread is in uninterruptible sleep, and otherwise waiting.

|  | Until a host's VMs have moved | Until 90% are released |
|---|---|---|
| waiting for disk replicas to leave | 0% | 31% |
| computing | 29% | 28% |
| sending | 63% | 19% |
| waiting for a CPU | 5% | 14% |
| waiting for votes to leave | 0% | 7% |
| disk | 0% | 1% |
| waiting for transfers that leave the link idle | 2% | 0% |

The last hosts to move their VMs, and the last to be released. The benchmark is the CPU time of a fixed computation on the host's machine.

| Host | VMs moved | Released | VMs, disks, votes | Link time of memory, and with disks | Machine: busy, stolen, benchmark | Faults | Largest shares until the VMs had moved |
|---|---|---|---|---|---|---|---|
| a-21 | 24.1 | 35.6 | 16, 44, 222 | 4.16, 4.17 | 34: 46%, 43%, 0.52 ms |  | 53% computing; 23% sending; 23% waiting for a CPU |
| a-26 | 20.6 | 33.9 | 21, 44, 198 | 12.8, 13.2 | 39: 56%, 3%, 0.44 ms |  | 65% sending; 25% computing; 5% waiting for a CPU |
| a-67 | 17.4 | 32.4 | 21, 45, 232 | 11.8, 11.9 | 80: 50%, 14%, 0.45 ms |  | 69% sending; 23% computing; 5% waiting for a CPU |
| a-129 | 17.3 | 31.8 | 11, 27, 205 | 9.76, 9.82 | 142: 39%, 43%, 0.53 ms |  | 56% sending; 32% computing; 12% waiting for a CPU |
| a-124 | 13.2 | 31.6 | 17, 46, 240 | 10.2, 10.6 | 137: 43%, 3%, 0.48 ms |  | 78% sending; 16% computing; 3% waiting for transfers that leave the link idle |
| a-39 | 5.61 | 45.2 | 15, 45, 228 | 6.01, 6.97 | 52: 32%, 0%, 0.46 ms |  | 69% sending; 28% computing; 3% waiting for a CPU |
| b-41 | 9.25 | 43.2 | 16, 44, 228 | 6.16, 6.74 | 188: 47%, 17%, 0.58 ms |  | 72% sending; 26% computing; 2% waiting for a CPU |
| a-8 | 7.34 | 41.9 | 13, 46, 216 | 3.73, 4.29 | 21: 49%, 8%, 0.53 ms | revoke of a-26 at t=2.286s; 1 aborted migrations | 59% sending; 36% computing; 3% waiting for a CPU |
| a-87 | 6.07 | 41.0 | 18, 45, 228 | 3.76, 4.93 | 100: 33%, 0%, 0.43 ms | revoke of b-41 at t=2.293s | 67% sending; 30% computing; 2% waiting for a CPU |
| a-49 | 4.96 | 40.3 | 16, 46, 228 | 3.39, 3.66 | 62: 31%, 1%, 0.46 ms | revoke of a-21 at t=0.288s; revoke of a-124 at t=2.207s; 2 aborted migrations | 69% sending; 27% computing; 2% waiting for cutovers |
| a-87 (median) | 6.07 | 41.0 | 18, 45, 228 | 3.76, 4.93 | 100: 33%, 0%, 0.43 ms | revoke of b-41 at t=2.293s | 67% sending; 30% computing; 2% waiting for a CPU |

The machines during the wave: those with the least idle time, and the median.

| Machine | Role | CPUs | Busy (warm-up) | Stolen | Pressure: CPU, disk, memory | Benchmark, ms | MB/s | Packets/s | Dropped |
|---|---|---|---|---|---|---|---|---|---|
| 5 | gateways and clients | 8 | 60% (39%) | 27% | 65%, 0%, 0% | 0.43 | 20.3 | 47256 | 66094 |
| 6 | gateways and clients | 8 | 62% (48%) | 17% | 58%, 0%, 0% | 0.46 | 18.0 | 45899 | 28047 |
| 4 | gateways and clients | 8 | 75% (54%) | 2% | 57%, 0%, 0% | 0.44 | 26.9 | 65905 | 261018 |
| 11 | gateways and clients | 8 | 74% (55%) | 1% | 58%, 0%, 0% | 0.42 | 26.1 | 59061 | 69566 |
| 10 | gateways and clients | 8 | 74% (52%) | 1% | 56%, 0%, 0% | 0.45 | 34.0 | 78047 | 517969 |
| 8 (median of 12) | gateways and clients | 8 | 71% (57%) | 2% | 55%, 0%, 0% | 0.45 | 24.7 | 56236 | 162691 |
| 34 | hosts | 4 | 44% (38%) | 44% | 69%, 10%, 0% | 0.52 | 7.12 | 6450 | 0 |
| 142 | hosts | 4 | 36% (40%) | 45% | 56%, 6%, 0% | 0.54 | 8.62 | 5721 | 0 |
| 36 | hosts | 4 | 54% (36%) | 25% | 62%, 6%, 0% | 0.48 | 17.0 | 9240 | 0 |
| 122 | hosts | 4 | 63% (43%) | 14% | 64%, 6%, 0% | 0.47 | 20.8 | 11033 | 0 |
| 170 | hosts | 4 | 36% (31%) | 41% | 51%, 7%, 0% | 0.51 | 9.74 | 7387 | 0 |
| 44 (median of 200) | hosts | 4 | 46% (28%) | 0% | 31%, 2%, 0% | 0.43 | 23.0 | 11345 | 0 |
| 0 | no nodes | 8 | 21% (7%) | 6% | 7%, 0%, 0% | 0.45 | 3.87 | 10853 | 0 |

## Run 10: what it shows

- **Moving the VMs is within twice its limit.** Hosts spend 63% of that phase sending. Its tail, from 13 to 24 s, has two causes: a-21 and a-129 lost 43% of their CPU time to
  neighbours, and a-26, a-67 and a-124 were targets that got their own notice and so had up to 21 VMs.
- **The release is mostly waiting.** The median host has moved its VMs after 6 s and is released after 32 s, with an almost idle link in between. The disks need under 1.2 s of it.
- **The gateways' machines are the bottleneck, and they failed the run.** Each handled 27,000 datagrams/s for 30,000 client packets/s in the warm-up, so packing saved a tenth:
  the packets of one gateway go to 133 hosts. Their tunnels dropped packets from the first seconds of the wave. Gateways then took each other for silent and claimed pools 5,479 times,
  against 384 at the start. A claimed pool's client packets cross two more tunnels, which fed the overload. The first such claims came 31 s before the notices.
- 6,000 creates took 18.1 s, within their 20 s. `ListVMs` took at most 0.84 s. `GetStatus` took 0.45 s in the median and **1.28 s** at most, against 1 s.

## Run 10: the violations

No VM restarted except the 15 of the crashed host, which were restarted within 4.9 s. No stale write or packet passed, and no disk read was out of order. The rest follows from the clients' packets.

| Promise | Count | Explanation |
|---|---|---|
| Connections, bystanders, restarts | 6,967 | 186,916 of 845,798 connections had no reply by the end, after minutes of TCP backoff. The live fraction is therefore 0.57, although 740 of 741 VMs are known to have kept their memory. The checker takes a VM that never answers again for ended. 144 VMs had a connection that was reset or closed; that was not traced. |
| Durability and memory: not checked | 8,469 | The final checks did not reach 3,434 disks and 1,601 memories. **Their content is unknown.** |
| Durability: wrong hash | 166 | An error of the drill. It gives up waiting for pending writes after 135 s, and every mismatch was found later than that. In the one VM that was examined, five writes that were 315 to 345 s old were acknowledged between the final read of their blocks and the hash, in exactly the three ranges that differed. The check now starts again in that case. |
| Evidence | 438 | Cutovers without a probe's reply on both sides, and final reads that timed out. |

## Run 10: what stood in the way

A gateway's machine carries 45,000 to 60,000 packets/s here, and the scenario needs about 30,000 for each gateway before any probe or retransmission. The next run needs pools that stay with a late
gateway, and fewer datagrams per client packet. A pause p99 of 100 ms also needs gateway machines that lose no time to neighbours, which two of the twelve did (17 and 27%).

## The next question

Does the code now survive its setup with five hosts per machine, and do the pools stay with their gateways? Only the machines of runs 1 to 9 can show that.

## Run 11: the wave and its limit

Both answers are yes: the setup passed with round trips under 32 ms on the sampled host, and gateways claimed pools 404 times, of which 384 at the start. The tables are counted as for run 10.
The wave had 724 VMs, whose full copies would need 55.6 s.

| Until | Measured | Link limit | CPU limit | Measured over the higher limit |
|---|---|---|---|---|
| All VMs moved | 20.3 | 13.5 (a-133) | 10.5 (machine 42) | 1.51 |
| All hosts released | 43.3 | 13.9 (a-133) | 19.3 (machine 42) | 2.24 |

Phases, in seconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| VM created, from the first call | 6000 | 8.42 | 18.4 | 20.9 | 22.2 | 9.12 |
| Host: notice seen | 48 | 0.05 | 0.11 | 0.19 | 0.19 | 0.06 |
| Host: first transfer | 48 | 0.15 | 0.34 | 0.43 | 0.43 | 0.18 |
| Host: VMs moved | 48 | 6.44 | 10.1 | 18.3 | 18.3 | 7.25 |
| Host: disk copies safe | 48 | 24.6 | 31.7 | 41.0 | 41.0 | 24.5 |
| Host: votes moved | 48 | 28.5 | 41.3 | 43.2 | 43.2 | 29.9 |
| Host: released | 48 | 28.6 | 41.4 | 43.3 | 43.3 | 30.2 |
| Redundancy of a VM restored, from the first notice | 3130 | 18.8 | 30.9 | 34.9 | 46.9 | 20.6 |
| VM restarted, from its fault | 23 | 4.48 | 4.58 | 4.59 | 4.59 | 4.50 |

Steps of a migration, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| queued, from the notice | 724 | 1211 | 4202 | 7250 | 12914 | 1801 |
| preparing | 1018 | 42.4 | 91.9 | 288 | 1225 | 41.3 |
| precopy | 1018 | 1184 | 3381 | 10645 | 51878 | 1799 |
| cutover | 1018 | 49.6 | 79.0 | 173 | 679 | 42.3 |
| postcopy | 1018 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| forwarding | 1018 | 49.5 | 101 | 126 | 215 | 44.7 |

Single operations, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| Request, late warm-up | 2411590 | 5.64 | 14.6 | 42.2 | 63340 | 8.90 |
| Request to an evacuating VM | 32217 | 19.6 | 49.1 | 3719 | 8941 | 120 |
| Disk write | 2324793 | 18.9 | 245 | 14703 | 176382 | 557 |
| Disk write of a stationary VM, from time 0 | 1409895 | 15.6 | 99.1 | 8944 | 176382 | 382 |
| Pause | 993 | 53.2 | 118 | 4141 | 9300 | 216 |
| CreateVM | 6000 | 317 | 552 | 1001 | 2885 | 350 |
| GetStatus (evac status) | 105 | 476 | 1008 | 1355 | 1406 | 607 |
| ListVMs (evac vm list) | 6 | 1086 | 1341 | 1341 | 1341 | 1039 |

The time of the revoked hosts.

|  | Until a host's VMs have moved | Until 90% are released |
|---|---|---|
| waiting for disk replicas to leave | 0% | 27% |
| computing | 26% | 25% |
| sending | 63% | 18% |
| waiting for votes to leave | 0% | 14% |
| waiting for a CPU | 5% | 13% |
| waiting for transfers that leave the link idle | 4% | 1% |
| disk | 0% | 1% |

The last hosts.

| Host | VMs moved | Released | VMs, disks, votes | Link time of memory, and with disks | Machine: busy, stolen, benchmark | Faults | Largest shares until the VMs had moved |
|---|---|---|---|---|---|---|---|
| a-133 | 18.3 | 27.4 | 20, 46, 210 | 11.5, 11.9 | 66: 48%, 1%, 0.40 ms |  | 67% sending; 22% computing; 6% waiting for a CPU |
| a-45 | 12.8 | 26.7 | 17, 44, 214 | 9.49, 9.86 | 58: 61%, 0%, 0.40 ms |  | 74% sending; 20% computing; 4% waiting for a CPU |
| a-39 | 12.0 | 27.9 | 16, 45, 252 | 6.96, 7.63 | 52: 52%, 9%, 0.50 ms | revoke of c-122 at t=2.227s; 1 aborted migrations | 61% sending; 30% computing; 7% waiting for a CPU |
| a-50 | 10.1 | 41.0 | 13, 41, 195 | 4.35, 4.41 | 63: 56%, 27%, 0.50 ms |  | 47% sending; 37% computing; 12% waiting for a CPU |
| a-13 | 10.1 | 37.1 | 15, 45, 210 | 6.11, 6.55 | 26: 43%, 0%, 0.40 ms |  | 62% sending; 20% computing; 13% waiting for transfers that leave the link idle |
| a-47 | 5.39 | 43.3 | 17, 44, 223 | 3.67, 4.08 | 60: 49%, 0%, 0.44 ms |  | 67% sending; 22% computing; 6% waiting for transfers that leave the link idle |
| a-65 | 6.74 | 43.1 | 19, 45, 211 | 3.47, 3.77 | 78: 41%, 0%, 0.47 ms | revoke of a-89 at t=2.149s; 1 aborted migrations | 54% sending; 29% computing; 12% waiting for transfers that leave the link idle |
| a-51 | 6.39 | 41.8 | 16, 45, 243 | 4.68, 4.93 | 64: 45%, 0%, 0.44 ms | revoke of a-133 at t=2.217s | 72% sending; 23% computing; 3% waiting for a CPU |
| a-12 | 5.18 | 41.8 | 13, 44, 222 | 4.19, 4.24 | 25: 52%, 2%, 0.46 ms | revoke of a-133 at t=2.217s; 1 aborted migrations | 74% sending; 22% computing; 2% waiting for a CPU |
| a-89 | 6.22 | 41.4 | 16, 46, 210 | 4.39, 4.61 | 22: 46%, 4%, 0.47 ms |  | 71% sending; 26% computing; 2% waiting for a CPU |
| a-22 (median) | 6.44 | 26.9 | 18, 46, 252 | 4.15, 4.34 | 35: 55%, 5%, 0.47 ms |  | 65% sending; 28% computing; 5% waiting for a CPU |

The machines during the wave.

| Machine | Role | CPUs | Busy (warm-up) | Stolen | Pressure: CPU, disk, memory | Benchmark, ms | MB/s | Packets/s | Dropped |
|---|---|---|---|---|---|---|---|---|---|
| 6 | gateways and clients | 8 | 47% (48%) | 24% | 49%, 0%, 0% | 0.52 | 21.1 | 39230 | 49879 |
| 1 | gateways and clients | 8 | 66% (55%) | 0% | 45%, 0%, 0% | 0.45 | 26.3 | 45009 | 13152 |
| 4 | gateways and clients | 8 | 65% (54%) | 0% | 45%, 0%, 0% | 0.42 | 28.5 | 45543 | 52685 |
| 3 | gateways and clients | 8 | 62% (55%) | 1% | 44%, 0%, 0% | 0.42 | 27.4 | 45738 | 7770 |
| 7 | gateways and clients | 8 | 62% (56%) | 0% | 42%, 0%, 0% | 0.42 | 27.4 | 44582 | 58466 |
| 8 (median of 12) | gateways and clients | 8 | 60% (48%) | 0% | 44%, 0%, 0% | 0.42 | 25.7 | 42774 | 6768 |
| 63 | hosts | 8 | 56% (46%) | 27% | 67%, 12%, 0% | 0.50 | 34.1 | 20981 | 0 |
| 88 | hosts | 8 | 64% (47%) | 13% | 63%, 8%, 0% | 0.45 | 31.0 | 21828 | 0 |
| 31 | hosts | 8 | 65% (49%) | 10% | 63%, 8%, 0% | 0.51 | 38.6 | 24579 | 0 |
| 69 | hosts | 8 | 60% (47%) | 15% | 60%, 8%, 0% | 0.42 | 28.8 | 20845 | 0 |
| 47 | hosts | 8 | 57% (41%) | 16% | 58%, 8%, 0% | 0.61 | 35.3 | 22559 | 0 |
| 71 (median of 80) | hosts | 8 | 54% (33%) | 1% | 37%, 3%, 0% | 0.60 | 31.3 | 23631 | 0 |
| 0 | no nodes | 8 | 13% (5%) | 0% | 3%, 0%, 0% | 0.44 | 3.04 | 8843 | 0 |

## Run 11: what it shows, and what stands in the way

All eight promises held: 2,324,793 disk writes, 1,237,293 connections and 58 million packets were checked. The 23 VMs of the crashed host answered again within 4.6 s, and no other VM restarted.

- **Moving the VMs takes 1.5 times its limit, and the tail is more work.** The last host, a-133, was a target that got its own notice, and had 20 VMs and 11.5 s of link time against a median of 4.2 s.
- **The release takes 2.2 times its limit, and is waiting:** 41% of the hosts' time goes to disk replicas and votes that leave late, while the disks need under 0.7 s of a link.
- **The pause fails: p50 53 ms, p90 118 ms, p99 4.1 s, against a p99 of 100 ms.** The cutover itself has a p99 of 173 ms. From 13 s into the wave every gateway's machine dropped packets, most for about 10 s,
  and TCP's backoff turned that into gaps of seconds. Client packets per gateway rose from 30,000/s to between 43,000 and 57,000, with the drill's probes and the retransmissions; the two were not counted apart.
  The 57 cutovers without a probe's reply on both sides have no sample, so the percentiles are too low. The three that were examined lay in those seconds.
- Disk writes, as clients see them, had a p99 of 14.7 s and a maximum of 176 s. That was not traced; it includes the same backoff.
- Creates took 22.2 s against 20 s, `GetStatus` up to 1.4 s and `ListVMs` up to 1.3 s against 1 s.

The limit is a gateway's 27,000 datagrams/s in the warm-up, on a machine that drops packets from about 45,000. A queue for one of 133 hosts collects only 1.7 packets in the longest interval, 15 ms.
Keeping each pool's VMs on a quarter of a zone's hosts would, by arithmetic, cut the floor from 17,700 to 4,400 datagrams/s. **That diagnosis was [wrong](../packets/gateway-datagrams.md):** a gateway reached only 49 hosts, and the drops came from route nudges.
