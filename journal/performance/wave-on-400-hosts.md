# The wave on 400 hosts after the fixes of overload and gateways

This continues [the runs 12 to 17](four-drills-on-400-hosts.md), and counts its tables in the same way.

## The questions

On one idle machine `slow-wave` no longer collapses, but its warm-up takes 26 of the 32 cores, so its pauses [measure the shared CPUs](wake-ups-of-an-agent.md). It also has a tenth of the gateways' load.
These questions therefore need about 90 machines of eight cores again, which is the smallest fleet that carries 400 hosts:

1. Since run 17, agents limit their unfinished work, late gateways give up pools, and each disk write has a second sync. What does `ferrowood` wait for now: in its pauses, its slowest writes and its release?
2. Which VMs does `zone-reclaim` lose now, and can every disk and memory be checked?
3. The changes that followed the first runs are aimed at machines that lose CPU time at random, which one machine cannot imitate for 400 hosts. Do they keep 98% of `zone-reclaim` live, and what remains of the tails of `ferrowood`?

## Method

Every run has seed 1 and scale 1/256. The builds had a patch that is not committed: it counted calls by name, and ended the wait for convergence after 50 s instead of 10 minutes from run 21 on.

**The machines were chosen.** From run 19 on, the gateways ran on those that had lost the least CPU time to their hypervisor. From run 22 on, 99 machines were started and measured for 7 s under a load of short wake-ups,
and the worst 10 to 12 were left out. Some machines then had six hosts instead of five. The choice lasts only for minutes: in every run, machines that had lost under 5% went on to lose over 40%.

## Every run

| Run | Scenario | Build | Outcome |
|---|---|---|---|
| 18 | `ferrowood` | 6e53f849 | Stopped after 150 s of seeding. Two gateways' machines lost 41 and 58% of their CPU time. |
| 19 | `ferrowood` | 6e53f849 | Every VM moved. Interrupted after 120 s without convergence, which loses the clients' records. |
| 20 | `zone-reclaim` | 6e53f849 | The coordinator lost its connection to a machine in the warm-up. |
| 21 | `ferrowood` | d5898520 | The same, 66 s after the notices. Every VM had moved. |
| 22 | `zone-reclaim` | 7ba2378d | 69 VMs missed their deadline in the first wave. One gateway had [three times its share of the VMs](../hosts/announcement-of-settings.md), and the drill hung on its machine. |
| 23 | `ferrowood` | e63be9be | 725 of 725 VMs live, and every disk and memory checked. **Failed** on the pause, 5 cutovers without a probe and 2 unresponsive connections. |
| 24 | `ferrowood` | 66181c85 | 725 of 725 VMs live, and all nine checks passed. **Failed** on the pause alone: a p99 of 290 ms against 100. |
| 25 | `zone-reclaim` | 66181c85 | 1,264 of 1,286 VMs live, and all eight promises held. **Failed** on the pause, with a p99 of 797 ms against 200, and on 5 cutovers without a probe. |

**Mistakes that cost a third of the budget.** In runs 20 and 21 I left out four machines but still gave 80 to the hosts. Twelve gateways then shared nine machines, among them the coordinator's, which dropped 111,000 packets.
I noticed the end of those runs, and the hang of run 22, minutes late. A restart after run 18 failed because the old tunnels still existed; another `--peer-port` avoids that.

## Run 19: before the changes

Seconds from the first notice.

| Until | Measured | Link limit | CPU limit | Measured over the higher limit |
|---|---|---|---|---|
| All VMs moved | 23.1 | 12.1 (a-7) | 9.06 (machine 30) | 1.91 |
| All hosts released | 48.2 | 14.6 (a-7) | 17.0 (machine 30) | 2.83 |

Phases, in seconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| VM created, from the first call | 6000 | 4.97 | 11.5 | 13.2 | 14.9 | 5.69 |
| Host: notice seen | 48 | 0.04 | 0.12 | 0.41 | 0.41 | 0.07 |
| Host: first transfer | 48 | 0.17 | 0.48 | 0.70 | 0.70 | 0.24 |
| Host: VMs moved | 48 | 7.14 | 13.1 | 23.1 | 23.1 | 8.02 |
| Host: disk copies safe | 48 | 27.8 | 35.5 | 37.5 | 37.5 | 28.6 |
| Host: votes moved | 48 | 28.0 | 46.0 | 48.1 | 48.1 | 31.5 |
| Host: released | 48 | 28.5 | 46.1 | 48.2 | 48.2 | 32.2 |
| Redundancy of a VM restored, from the first notice | 2992 | 24.8 | 29.1 | 41.1 | 53.1 | 23.6 |

Single operations, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| CreateVM | 6000 | 367 | 745 | 1572 | 4146 | 437 |
| GetStatus (evac status) | 150 | 692 | 1154 | 1323 | 1774 | 796 |
| ListVMs (evac vm list) | 31 | 451 | 632 | 1008 | 1008 | 482 |

The time of the revoked hosts.

|  | Until a host's VMs have moved | Until 90% are released |
|---|---|---|
| sending | 63% | 32% |
| waiting for disk replicas to leave | 0% | 23% |
| computing | 27% | 22% |
| waiting for a CPU | 7% | 12% |
| waiting for votes to leave | 0% | 8% |
| disk | 0% | 2% |
| waiting for transfers that leave the link idle | 3% | 1% |

The last hosts. The count of their VMs was among the lost records.

| Host | VMs moved | Released | VMs, disks, votes | Link time of memory, and with disks | Machine: busy, stolen, benchmark | Faults | Largest shares until the VMs had moved |
|---|---|---|---|---|---|---|---|
| a-87 | 23.1 | 46.6 | 0, 45, 225 | 9.55, 12.9 | 20: 34%, 50%, 0.38 ms |  | 45% sending; 37% computing; 15% waiting for a CPU |
| a-7 | 21.6 | 46.0 | 0, 43, 207 | 12.1, 14.6 | 20: 34%, 50%, 0.38 ms |  | 57% sending; 30% computing; 10% waiting for a CPU |
| a-65 | 17.6 | 46.1 | 0, 37, 252 | 7.82, 10.9 | 78: 37%, 40%, 0.38 ms |  | 49% sending; 33% computing; 17% waiting for a CPU |
| c-131 | 13.9 | 25.6 | 0, 46, 243 | 7.02, 9.69 | 91: 38%, 41%, 0.41 ms |  | 56% sending; 32% computing; 12% waiting for a CPU |
| a-41 | 13.1 | 28.2 | 0, 39, 195 | 4.45, 6.46 | 54: 40%, 44%, 0.46 ms |  | 36% sending; 36% computing; 23% waiting for a CPU |
| a-51 | 5.98 | 48.2 | 0, 47, 267 | 3.34, 8.68 | 64: 50%, 10%, 0.40 ms |  | 60% sending; 35% computing; 4% waiting for a CPU |
| a-119 (median) | 7.14 | 35.7 | 0, 44, 234 | 5.00, 10.0 | 52: 35%, 2%, 0.36 ms |  | 72% sending; 21% computing; 5% waiting for transfers that leave the link idle |

Cores of all machines. Outside is mostly the machines' tunnels.

| Role | Late warm-up | Same period as above |
|---|---|---|
| agents | 106 | 155 |
| guests | 30.1 | 28.8 |
| gateways | 19.5 | 19.5 |
| clients | 14.7 | 15.6 |
| drill | 6.93 | 9.06 |
| outside | 68.4 | 89.2 |

- **The move's tail is stolen CPU time.** The five last hosts were on machines that lost 40 to 50%, and their links were idle for half of the time.
- **The release mostly waited on purpose,** for a [fixed share of the notice](../disks/start-of-replacements.md).
- **It did not converge,** because hosts on such machines alternated between slow and ready. Each time, 40 to 150 disks lacked a third copy for some seconds.
- A gateway took 1.6 cores, of which about a fifth renewed route leases.

## Run 23: after them

Seconds from the first notice.

| Until | Measured | Link limit | CPU limit | Measured over the higher limit |
|---|---|---|---|---|
| All VMs moved | 14.1 | 8.51 (a-129) | 5.14 (machine 15) | 1.66 |
| All hosts released | 23.7 | 14.9 (a-84) | 8.88 (machine 33) | 1.59 |

Phases, in seconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| VM created, from the first call | 6000 | 3.93 | 9.74 | 11.4 | 18.6 | 4.74 |
| Host: notice seen | 48 | 0.03 | 0.08 | 0.22 | 0.22 | 0.04 |
| Host: first transfer | 47 | 0.13 | 0.37 | 0.48 | 0.48 | 0.18 |
| Host: VMs moved | 48 | 6.14 | 9.49 | 12.2 | 12.2 | 6.73 |
| Host: disk copies safe | 48 | 21.5 | 23.2 | 23.6 | 23.6 | 20.6 |
| Host: votes moved | 48 | 17.8 | 19.8 | 20.2 | 20.2 | 17.1 |
| Host: released | 48 | 21.6 | 23.3 | 23.7 | 23.7 | 20.8 |
| Redundancy of a VM restored, from the first notice | 2951 | 18.4 | 22.4 | 26.4 | 26.4 | 17.1 |
| VM restarted, from its fault | 17 | 4.46 | 4.76 | 4.77 | 4.77 | 4.52 |

Steps of a migration, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| queued, from the notice | 725 | 1479 | 5186 | 7814 | 9495 | 2086 |
| preparing | 1069 | 18.8 | 62.1 | 205 | 851 | 33.1 |
| precopy | 1069 | 1039 | 3302 | 22021 | 32037 | 1807 |
| cutover | 1069 | 0.00 | 52.4 | 151 | 1553 | 17.8 |
| postcopy | 1069 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| forwarding | 1069 | 99.8 | 108 | 146 | 1098 | 84.8 |

Single operations, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| Request, late warm-up | 2410372 | 5.26 | 11.3 | 40.0 | 24455 | 7.73 |
| Request to an evacuating VM | 32813 | 15.5 | 240 | 3525 | 59366 | 217 |
| Disk write | 2464694 | 18.4 | 117 | 11395 | 301748 | 395 |
| Disk write of a stationary VM, from time 0 | 1370364 | 15.8 | 56.8 | 8379 | 301748 | 347 |
| Pause | 1075 | 33.2 | 714 | 10668 | 38218 | 485 |
| CreateVM | 6000 | 319 | 570 | 1622 | 8592 | 387 |
| GetStatus (evac status) | 137 | 288 | 878 | 1501 | 1718 | 465 |
| ListVMs (evac vm list) | 6 | 453 | 3202 | 3202 | 3202 | 948 |

The time of the revoked hosts.

|  | Until a host's VMs have moved | Until 90% are released |
|---|---|---|
| sending | 73% | 50% |
| computing | 20% | 23% |
| waiting for disk replicas to leave | 0% | 16% |
| waiting for a CPU | 4% | 9% |
| disk | 0% | 1% |
| waiting for transfers that leave the link idle | 2% | 1% |

The last hosts.

| Host | VMs moved | Released | VMs, disks, votes | Link time of memory, and with disks | Machine: busy, stolen, benchmark | Faults | Largest shares until the VMs had moved |
|---|---|---|---|---|---|---|---|
| b-37 | 12.2 | 19.7 | 17, 44, 217 | 4.41, 7.25 | 36: 59%, 21%, 0.40 ms | 1 aborted migrations | 42% sending; 33% computing; 18% waiting for a CPU |
| a-129 | 10.5 | 21.3 | 18, 48, 240 | 8.51, 14.9 | 68: 44%, 2%, 0.40 ms | revoke of a-113 at t=3.510s; 1 aborted migrations | 82% sending; 16% computing; 2% waiting for a CPU |
| a-49 | 10.4 | 23.7 | 15, 47, 219 | 6.40, 12.2 | 62: 47%, 5%, 0.37 ms |  | 63% sending; 18% computing; 10% waiting for transfers that leave the link idle |
| a-36 | 10.1 | 22.5 | 17, 49, 264 | 6.38, 12.8 | 49: 44%, 2%, 0.37 ms |  | 64% sending; 21% computing; 10% waiting for transfers that leave the link idle |
| a-3 | 9.49 | 19.6 | 4, 4, 6 | 1.70, 2.10 | 16: 57%, 21%, 0.43 ms |  | 47% computing; 30% waiting for a CPU; 20% sending |
| a-19 | 6.64 | 23.6 | 15, 47, 240 | 5.52, 11.1 | 32: 55%, 6%, 0.38 ms |  | 84% sending; 15% computing; 1% waiting for a CPU |
| a-53 (median) | 6.14 | 22.1 | 16, 47, 216 | 3.98, 10.4 | 66: 35%, 1%, 0.34 ms | revoke of a-77 at t=2.186s | 64% sending; 24% computing; 7% waiting for transfers that leave the link idle |

Cores of all machines.

| Role | Late warm-up | Same period as above |
|---|---|---|
| agents | 88.5 | 157 |
| guests | 27.9 | 27.6 |
| gateways | 14.7 | 14.5 |
| clients | 13.9 | 14.4 |
| drill | 6.65 | 9.37 |
| outside | 65.9 | 90.9 |

Pauses in milliseconds, by the machine of the clients. It also runs the gateway that they use at first.

| Machine | Count | Half | Last | Busy | Stolen | Dropped packets |
|---|---|---|---|---|---|---|
| 1 | 212 | 28.5 | 93.1 | 35% | 0% | 0 |
| 2 | 29 | 32.9 | 98.9 | 44% | 12% | 0 |
| 3 | 7 | 28.5 | 37.9 | 42% | 2% | 0 |
| 4 | 152 | 1278 | 38218 | 26% | 57% | 147109 |
| 5 | 15 | 27.1 | 89.0 | 38% | 2% | 0 |
| 6 | 10 | 24.8 | 113 | 37% | 2% | 0 |
| 7 | 244 | 32.9 | 122 | 50% | 3% | 0 |
| 8 | 52 | 37.3 | 71.5 | 45% | 12% | 0 |
| 9 | 14 | 31.4 | 54.8 | 35% | 1% | 0 |
| 10 | 291 | 31.8 | 487 | 47% | 2% | 0 |
| 11 | 14 | 44.6 | 94.3 | 38% | 3% | 0 |
| 12 | 40 | 30.7 | 87.4 | 36% | 4% | 0 |

| Pauses, in milliseconds | Count | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| All | 1,075 | 33 | 714 | 10,668 | 38,218 |
| Source, target and gateway each lost under 10% | 506 | 31 | 56 | 8,232 | 17,418 |
| The clients' machine too | 458 | 30 | 40 | 52 | 65 |
| All whose clients were not on machine 4 | 928 | 32 | 55 | 188 | 487 |
| Those of them that left a revoked host | 623 | 32 | 53 | 94 | 147 |

- **The wave and the release are within twice their limits.** The release fell from 48 to 24 s.
- **The pause's tail is the clients of machine 4,** which lost 57% of its CPU time. Its gateway gave up its pools, as it should, and the other gateways carried them. But the drill's clients stayed on that machine.
  Their packets then crossed its tunnel one by one instead of packed, and it dropped 147,000 in the wave. Both unresponsive connections and the slowest writes probably have the same cause; they were not traced.
- **No agent logged a disk request of over a second from the notices until the crash,** which delayed four. There were 21,000 in the seeding and the first 90 s of the warm-up, while uncapped links and first fills saturated the machines, and 5,800 in the final checks.
- The nine worst other pauses were of one host that was drained for the slowness of its replicas, and started about ten moves at once.
- **The status and the listing took at most 0.9 s from the notices on.** Eight calls took 1.1 to 3.2 s in the seeding and at the start of the warm-up.

## Run 24: `ferrowood` on the last build

Seconds from the first notice.

| Until | Measured | Link limit | CPU limit | Measured over the higher limit |
|---|---|---|---|---|
| All VMs moved | 10.8 | 8.45 (a-44) | 3.53 (machine 19) | 1.28 |
| All hosts released | 21.0 | 14.1 (a-44) | 6.80 (machine 19) | 1.49 |

Phases, in seconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| VM created, from the first call | 6000 | 2.78 | 5.97 | 6.77 | 7.02 | 3.04 |
| Host: notice seen | 48 | 0.03 | 0.06 | 0.10 | 0.10 | 0.04 |
| Host: first transfer | 48 | 0.12 | 0.23 | 0.34 | 0.34 | 0.12 |
| Host: VMs moved | 48 | 4.65 | 7.35 | 10.8 | 10.8 | 5.11 |
| Host: disk copies safe | 48 | 18.0 | 20.1 | 20.9 | 20.9 | 17.0 |
| Host: votes moved | 48 | 13.3 | 16.8 | 18.1 | 18.1 | 13.6 |
| Host: released | 48 | 18.1 | 20.2 | 21.0 | 21.0 | 17.2 |
| Redundancy of a VM restored, from the first notice | 2965 | 15.7 | 19.6 | 23.7 | 23.7 | 14.7 |
| VM restarted, from its fault | 15 | 4.57 | 4.60 | 4.65 | 4.65 | 4.58 |

Steps of a migration, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| queued, from the notice | 725 | 1103 | 3538 | 6339 | 6845 | 1509 |
| preparing | 925 | 0.00 | 54.7 | 161 | 1083 | 27.0 |
| precopy | 925 | 736 | 2133 | 6353 | 24615 | 1195 |
| cutover | 925 | 0.00 | 49.8 | 59.5 | 121 | 8.11 |
| postcopy | 925 | 0.00 | 0.00 | 0.00 | 104 | 0.16 |
| forwarding | 925 | 0.00 | 51.1 | 99.5 | 157 | 16.3 |

Single operations, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| Request, late warm-up | 2412071 | 4.81 | 9.14 | 20.4 | 103 | 5.66 |
| Request to an evacuating VM | 22618 | 11.1 | 21.3 | 55.6 | 223 | 13.2 |
| Disk write | 2226021 | 12.1 | 38.1 | 244 | 55512 | 50.3 |
| Disk write of a stationary VM, from time 0 | 1371987 | 10.4 | 20.7 | 45.2 | 4543 | 12.8 |
| Pause | 941 | 26.7 | 42.3 | 290 | 548 | 34.4 |
| CreateVM | 6000 | 202 | 346 | 513 | 837 | 224 |
| GetStatus (evac status) | 93 | 200 | 791 | 999 | 999 | 376 |
| ListVMs (evac vm list) | 6 | 570 | 726 | 726 | 726 | 587 |

The time of the revoked hosts.

|  | Until a host's VMs have moved | Until 90% are released |
|---|---|---|
| sending | 81% | 55% |
| computing | 12% | 19% |
| waiting for disk replicas to leave | 0% | 17% |
| waiting for a CPU | 2% | 6% |
| waiting for transfers that leave the link idle | 5% | 1% |
| disk | 0% | 1% |
| waiting for votes to leave | 0% | 1% |

The last hosts.

| Host | VMs moved | Released | VMs, disks, votes | Link time of memory, and with disks | Machine: busy, stolen, benchmark | Faults | Largest shares until the VMs had moved |
|---|---|---|---|---|---|---|---|
| a-19 | 10.8 | 20.0 | 14, 44, 241 | 5.10, 10.3 | 32: 44%, 15%, 0.39 ms | revoke of c-46 at t=2.102s; 2 aborted migrations | 54% sending; 24% computing; 14% waiting for a CPU |
| a-41 | 10.5 | 18.6 | 16, 43, 210 | 5.71, 10.7 | 54: 44%, 0%, 0.40 ms | 1 aborted migrations | 60% sending; 18% computing; 16% waiting for transfers that leave the link idle |
| a-116 | 7.50 | 17.8 | 15, 45, 186 | 5.74, 11.3 | 50: 38%, 1%, 0.42 ms |  | 82% sending; 13% computing; 4% waiting for transfers that leave the link idle |
| c-46 | 7.38 | 17.8 | 17, 46, 225 | 6.27, 10.1 | 89: 37%, 1%, 0.35 ms |  | 94% sending; 5% computing; 1% disk |
| a-10 | 7.35 | 15.3 | 15, 44, 186 | 5.90, 10.7 | 23: 42%, 1%, 0.39 ms |  | 84% sending; 11% computing; 4% waiting for transfers that leave the link idle |
| a-44 | 5.79 | 21.0 | 15, 46, 213 | 8.45, 14.1 | 57: 48%, 1%, 0.37 ms | revoke of c-46 at t=2.102s | 91% sending; 5% computing; 3% waiting for transfers that leave the link idle |
| c-78 (median) | 4.65 | 11.3 | 16, 44, 219 | 2.89, 5.94 | 42: 41%, 0%, 0.42 ms |  | 77% sending; 12% computing; 10% waiting for transfers that leave the link idle |

Cores of all machines.

| Role | Late warm-up | Same period as above |
|---|---|---|
| agents | 86.7 | 152 |
| guests | 25.0 | 25.6 |
| gateways | 14.8 | 15.3 |
| clients | 13.8 | 14.4 |
| drill | 6.60 | 8.69 |
| outside | 69.7 | 99.2 |

| Pauses, in milliseconds | Count | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| All | 941 | 27 | 42 | 290 | 548 |
| All four machines lost under 10% | 721 | 26 | 38 | 300 | 548 |
| Moves from revoked hosts | 736 | 27 | 42 | 92 | 119 |
| Rebalancing | 193 | 25 | 37 | 59 | 63 |
| Moves from two degraded hosts in the warm-up | 12 | | | | 548 |

- **The p99 is those twelve moves,** of 135 to 548 ms, and stolen CPU time does not explain it. Both hosts shared a machine that the first fills of the standby copies saturated, 77 to 97 s before the notices.
  Their gateways could not reach them in time, so they were drained. Most of those gaps were in the pre-copy, not in the cutover.
- **What stands in the way:** first fills do not yield to a congested network that several hosts share. That is not built, and the budget did not allow another run.
- One write of a stationary VM took 4.5 s in the wave, and no agent logged it. Writes in the warm-up took up to 55 s.

## Run 25: `zone-reclaim` on the last build

Seconds from the first notice.

| Until | Measured | Link limit | CPU limit | Measured over the higher limit |
|---|---|---|---|---|
| All VMs moved | 34.3 | 19.9 (a-110) | 15.7 (machine 82) | 1.72 |
| All hosts released | 34.4 | 25.1 (a-89) | 15.7 (machine 82) | 1.37 |

Phases, in seconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| VM created, from the first call | 6000 | 2.94 | 6.00 | 6.80 | 7.48 | 3.17 |
| Host: notice seen | 76 | 0.04 | 0.07 | 0.25 | 0.25 | 0.05 |
| Host: first transfer | 76 | 0.15 | 0.30 | 0.42 | 0.42 | 0.17 |
| Host: VMs moved | 76 | 11.3 | 20.4 | 29.5 | 29.5 | 12.6 |
| Host: disk copies safe | 76 | 26.3 | 28.1 | 30.0 | 30.0 | 23.8 |
| Host: votes moved | 76 | 12.7 | 13.6 | 16.1 | 16.1 | 11.3 |
| Host: released | 76 | 26.5 | 28.5 | 30.0 | 30.0 | 24.2 |
| Redundancy of a VM restored, from the first notice | 5400 | 23.5 | 39.5 | 47.4 | 74.9 | 23.9 |
| VM restarted, from its fault | 69 | 4.37 | 5.06 | 6.36 | 6.36 | 3.86 |

Steps of a migration, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| queued, from the notice | 1266 | 1124 | 5105 | 12627 | 22765 | 1996 |
| preparing | 2263 | 39.1 | 108 | 474 | 1291 | 48.5 |
| precopy | 2263 | 2373 | 6848 | 12628 | 17962 | 3154 |
| cutover | 2263 | 0.00 | 53.2 | 132 | 946 | 18.3 |
| postcopy | 2263 | 0.00 | 0.00 | 0.00 | 2775 | 2.79 |
| forwarding | 2263 | 43.1 | 78.3 | 185 | 1517 | 35.1 |

Single operations, in milliseconds.

|  | Count | Half | 90% | 99% | Last | Mean |
|---|---|---|---|---|---|---|
| Request, late warm-up | 2412588 | 4.90 | 9.33 | 20.6 | 254 | 5.78 |
| Request to an evacuating VM | 76491 | 18.5 | 45.1 | 1620 | 15450 | 82.9 |
| Disk write | 2411418 | 16.3 | 44.1 | 248 | 72366 | 47.7 |
| Disk write of a stationary VM, from time 0 | 1555229 | 16.8 | 48.8 | 306 | 72366 | 47.7 |
| Pause | 2312 | 34.5 | 81.9 | 797 | 6234 | 74.5 |
| CreateVM | 6000 | 204 | 331 | 546 | 1136 | 225 |
| GetStatus (evac status) | 102 | 361 | 801 | 899 | 1261 | 451 |
| ListVMs (evac vm list) | 7 | 431 | 1007 | 1007 | 1007 | 564 |

The time of the revoked hosts.

|  | Until a host's VMs have moved | Until 90% are released |
|---|---|---|
| sending | 80% | 66% |
| computing | 11% | 13% |
| waiting for disk replicas to leave | 0% | 11% |
| waiting for a CPU | 3% | 6% |
| waiting for transfers that leave the link idle | 5% | 3% |
| disk | 0% | 1% |

The last hosts.

| Host | VMs moved | Released | VMs, disks, votes | Link time of memory, and with disks | Machine: busy, stolen, benchmark | Faults | Largest shares until the VMs had moved |
|---|---|---|---|---|---|---|---|
| a-86 | 29.5 | 29.6 | 15, 47, 239 | 7.86, 18.0 | 22: 57%, 2%, 0.40 ms | set_link of b-91 at t=0.265s; 2 aborted migrations | 63% sending; 19% waiting for transfers that leave the link idle; 12% computing |
| a-102 | 29.5 | 29.5 | 14, 46, 231 | 8.01, 17.3 | 38: 50%, 0%, 0.35 ms | pause of c-94 at t=3.011s; resume of c-94 at t=5.046s; 1 aborted migrations | 63% sending; 21% waiting for transfers that leave the link idle; 12% computing |
| a-59 | 29.4 | 29.5 | 14, 46, 189 | 8.10, 15.9 | 72: 44%, 0%, 0.37 ms | resume of c-13 at t=5.046s; revoke of a-101 at t=9.030s; 5 aborted migrations | 58% sending; 21% waiting for transfers that leave the link idle; 14% computing |
| a-32 | 24.6 | 28.1 | 16, 44, 232 | 8.99, 18.1 | 45: 50%, 1%, 0.36 ms | set_link of b-78 at t=0.265s; 2 aborted migrations | 75% sending; 11% waiting for transfers that leave the link idle; 11% computing |
| a-110 | 24.3 | 27.0 | 16, 46, 208 | 19.9, 21.4 | 46: 60%, 2%, 0.38 ms | pause of c-95 at t=3.011s; resume of c-95 at t=5.046s; 2 aborted migrations | 91% sending; 6% computing; 2% waiting for transfers that leave the link idle |
| a-50 | 9.28 | 30.0 | 15, 42, 186 | 5.31, 12.7 | 63: 55%, 10%, 0.40 ms |  | 73% sending; 15% computing; 7% waiting for a CPU |
| a-21 (median) | 11.3 | 24.1 | 17, 45, 231 | 8.15, 17.2 | 34: 55%, 1%, 0.36 ms |  | 80% sending; 15% computing; 3% waiting for transfers that leave the link idle |

Cores of all machines.

| Role | Late warm-up | Same period as above |
|---|---|---|
| agents | 135 | 206 |
| guests | 24.4 | 26.0 |
| gateways | 13.2 | 15.1 |
| clients | 12.6 | 14.1 |
| drill | 6.72 | 10.2 |
| outside | 100 | 119 |

| Pauses, in milliseconds | Count | Half | 90% | 99% | Last | Over 200 |
|---|---|---|---|---|---|---|
| All | 2,312 | 35 | 82 | 797 | 6,234 | 56 |
| Moves on a notice of 10 s | 175 | 67 | 805 | 6,234 | 6,234 | 27 |
| Moves on a notice of 30 s | 1,139 | 38 | 85 | 201 | 811 | 12 |
| Other moves | 998 | 29 | 47 | 385 | 3,650 | 17 |

- **The live fraction meets its target by three VMs,** in one run. [The losses](../migration/waves-in-a-full-fleet.md#the-run-with-all-rules) were mostly on the notices of 10 s.
- **Half of the long pauses are on those hosts too,** from second 11 to 17, and their machines lost little CPU time. The longest two and all five cutovers without a probe were on two of them. They were not traced.
  Without the hosts with 10 s, the p99 would still be 261 ms.
- **Clients of 181 VMs waited over 5 s for a write,** and up to 72 s. The logs of 228 of the 492 nodes were fetched, and name no disk request of over 5.5 s from the notices on. That was not traced either.
- **The release is at the deadline.** The median host was released after 26.5 of its 30 s, and nine hosts never were, of which eight had 10 s. No disk was lost.
- Every disk and memory could be checked, which run 17 could not, and the worst restart fell from 46 to 6.4 s.

The runs 18 to 25 took 895 core-hours.
