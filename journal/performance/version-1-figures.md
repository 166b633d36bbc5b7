# The figures of version 1

The performance page as it stood at a4cf1d5. [Version 2](version-2-runs.md) has repeated only a part of it.

Unless a figure says otherwise, it is from one virtual machine with 32 AMD EPYC vCPUs, 125 GiB, ext4
and Linux 6.18 or 7.3 that ran nothing else. All hosts, gateways and clients share it, and links are shaped
with `tc`. [The full wave](#the-full-wave) ran on separate virtual machines; nothing was measured on a
physical network.

## Drills

`make build; sudo bin/evac drill run scenarios/NAME.yaml --output-dir DIR`, unchanged, alternating with
the [baseline](baseline.md). The ratio is the evacuation time divided by non-zero memory /
link rate. Values are the median and the worst of three runs
([all runs](performance-tuning.md)).

| Scenario | Scale | Passed | Ratio | Baseline | Pause p99, ms | Baseline | Limits |
|---|---|---|---|---|---|---|---|
| wave | 1/256 | 3 | 0.106 / 0.106 | 0.92 / 0.93 | 61 / 79 | 173 / 208 | 0.25, 100 ms |
| wave-cold | 1/256 | 3 | 1.17 / 1.18 | 1.21 / 1.27 | 53 / 56 | 172 / 184 | 1.25, 100 ms |
| full-size | 1 | 3 | 1.18 / 1.18 | 1.16 / 1.18 | 40 / 48 | 45 / 50 | 1.3, 50 ms |
| hot-writers, at 57090ab | 1/128 | 3 | 1.13 / 1.13 | 1.16 / 1.17 | 21 / 42 | 57 / 133 | 1.3, 200 ms |
| mixed-hosts | 1/256 | **2** | 1.22 / **1.26** | 1.34 / 2.08 | 18 / 19 | 23 / 45 | 1.25, 100 ms |
| slow-targets | 1/256 | **2** | 1.21 / **1.34** | 1.30 / 1.47 | 16 / 20 | 28 / 32 | 1.25, 100 ms |
| uneven-vms | 1/256 | 3 | 1.14 / 1.14 | 1.15 / 1.19 | 18 / 48 | 46 / 66 | 1.25, 100 ms |
| dirty-jump | 1/256 | 3 | 1.14 / 1.15 | 1.23 / 1.33 | 23 / 30 | 92 / 297 | 1.3, 200 ms |
| link-collapse | 1/256 | 3 | 1.20 / 1.21 | 3.69 / 4.02 | 69 / 78 | 93 / 197 | 1.25, 100 ms |

The commit is eb097d3 unless noted. The baseline finished only two of its three runs of wave. The last five scenarios and `missed-deadline` ran in pairs.
Every VM in the table stayed live, and no run had a violation. `missed-deadline` passed three times, with 54% / 50% of the VMs
live against a limit of 35%; the baseline kept 55% / 42%.

**full-size meets its limits only while the machine gets its processors.** Its target allocates memory at 3.2 GB/s at best, behind
one kernel lock, and the link delivers 2.9. The ratio was 1.13 to 1.20 in the runs whose vCPUs waited under 90 s in total for the
hypervisor, 1.25 and 1.42 at about 127 s, and 1.8 to 1.9 at over 800 s. The baseline behaves alike, and is as fast. Two circumstances favor the figures:

- The drill [keeps its memory backed](../../docs/drills.md), as on bare metal; the baseline's drill does not. With reclaimed memory
  and concurrent disk repair, a move of 6 s took up to 9.6 s.
- Disk repair starts 7 s after the notice, when the move has usually ended.

**Fleets with mixed links can miss the ratio.** A host cannot fill its link while its last and largest VM goes to a slower one.
Five other runs of slow-targets with the same planner had a median of 1.31. Starting that VM earlier
[saves fewer VMs](../migration/transfer-order.md) when time is short.

wave-cold keeps most of the machine's CPUs busy, and fails when other work runs beside it. So can hot-writers: three runs at once
paused for up to 296 ms, and two runs with 25 to 40% CPU steal for up to 377 ms.

## Standby memory

`wave`, unchanged, at scale 1/256 and commit 2f7e35e, alternating with `--no-standby`; seeds 1441 to 1443. Every VM
stayed live, and no run had a violation. One run with standby **failed** because one of its 630 creates was
[refused](../../docs/capacity.md#spare-memory). Values are the median and the worst ([all runs](../migration/standby-memory.md)).

| | Limit | Standby | `--no-standby` |
|---|---|---|---|
| Evacuation, s | | 4.2 / 4.2 | 45.5 / 45.9 |
| Ratio | 0.25 | 0.090 / 0.092 | 0.92 / 0.92 |
| Pause p99, ms | 100 | 69 / 84 | 45 / 45 |
| Latency p99, ms | 100 | 41 / 42 | 14 / 14 |
| Projection error, worst host | 20% | 5% / 11% | 2% / 2% |
| Before the notice: page writes achieved / requested | Within 3% | 1.00 / 1.00 | 1.00 / 1.00 |
| Before the notice: latency p99, ms | Within 3% | **4.1** / 4.8 | 3.7 / 4.1 |
| Disk write p99 with the first fill, ms | | 181 / 184 | 22 / 22 |

The latency before the notice is 10% higher, but the runs without standby differ among themselves by 16%.
An agent used 19 to 23% of a core before the notice with standby, and 17 to 19% without (commit 07d0819). The copies take
550 MiB per host, which is 140 GiB unscaled; [standby memory](../../docs/standby.md) has the traffic.

The projection was off by more in smaller runs: 23 to 31% too low where a VM could not land on its holder, and 0.1 s too
high for an evacuation of 0.3 s.

The steady load of `wave` needs about 20 cores and half of the disk's write rate, so the pause depends on what is left.

Three runs each, alternating, beside one other drill. The first row is from commit 2f7e35e and the others from 90c95fb.

| Case | Limit | Standby | `--no-standby` |
|---|---|---|---|
| `short-notice`, share of VMs live | 1.0 | 1.0 in 17.6 / 17.7 s; pause p99 47 / 110 ms | 0.34 to 0.36 |
| Every page hot, s | 5% slower | 13.18 / 13.23 | 13.28 / 13.28 |
| Notice right after boot, s | 5% slower | 13.17 / 13.20 | 13.12 / 13.13 |

A single VM of 16 GiB gains little. The first move of `full-size` with a filled standby copy had a ratio of **1.05 / 1.07**
against a target of 0.35, and 1.12 / 1.15 without (three runs each, alternating, commits 5cf2102 and 90c95fb). Its holder reads its
disk at 1.3 GB/s, bypassing the page cache, and allocates memory at 3.2 GB/s, where the target needs 6 and 9 GB/s.

## The full wave

**`ferrowood` does not pass.** Scale 1/256, seed 1, commit 873e9ae, one run of each column. The 400 hosts shared
80 rented machines of 8 cores, and each of the 12 gateways had one with its clients. Traffic passes a user-space
tunnel, and processor speed varies by a factor of 2. The run without standby has a warm-up of 10 s, a duration of
60 s and no final crash. [Every run](full-wave.md) is in the journal.

| | Target | `ferrowood` | Shortened, `--no-standby` |
|---|---|---|---|
| VMs live | All | 726 of 726 | 724 of 724 |
| Worst host, s | 30; 120 without standby | **33.1**; 19.8 among the first 40 | 47.5 |
| Pause p50 / p99, ms | p99 100 | 77 / **6,341** | 67 / **183** |
| The same for the clients of 10 of the 12 gateways | | 75 / **175** | 65 / **122** |
| Cutovers without a pause sample | 0 | **68** | **71** |
| Promises | All | **"One sender" failed for 17 VMs**; the others held | Held |
| Commit latency p99, ms | under 50 | **87** | **50.0** |
| Control traffic, share of a revoked host's link | 2% | 0.72% | 0.38% |
| Voters on a revoked host at its end | 0 | 0 | 0 |
| Restart after the crash of one host, s | 10 | 7.4 | |
| Creating 6,000 VMs, s | 120 | 22.9 | 11.0 |
| `evac vm list` of 6,000 VMs under load, 5 calls, s | 1 | 0.64 to 0.90 | |
| `evac status`, 5 calls, s | 1 | 0.16 to 0.74 | |

In each run one or two gateway machines were saturated during the wave and delayed packets by 10 s and more. All 17
late packets were seen on one of them, probably after a delay in the tunnel behind the gateways; that is not proven.
Every gateway also stalled for 50 to 100 ms at each round of heartbeats. Three later commits address the stall, part of
the saturation and the point of capture. **The full fleet has not run with them.**

Two other scenarios ran only at older commits, on 400 machines of 2 cores, before placement had neighborhoods:

| Scenario, scale 1/256 | Commit | Result |
|---|---|---|
| `ferrowood-three-zones` | c608c08 | 622 of 622 VMs live in 17.8 s, no group or write lost. **Failed** the pause limit, the evidence check and, for one packet, "one sender" |
| `ferrowood-crash`, 40 hosts | cf776a2 | Passed. The last of 597 VMs answered after 9.3 s, against 20; 2,047 elections for about 1,800 lost leaders |

An idle agent with 15 idle VMs and about 135 Raft replicas uses 1.6 to 1.8% of a core, against a target of 2%, and sends
no Raft message. These are the medians of three clusters of 100 hosts and 12 gateways, each on one 8-core machine; the highest agent
used 1.99% ([method](idle-cost.md), commit 2ec75f8 with 22a326c).

In [simulation](simulated-scale.md), a tenth of the hosts revoked, at commit 873e9ae
(`EVAC_SIMULATION_HOST_COUNTS=100,400,1000 go test ./internal/simulation -run TestWaveCost -v -timeout 0`,
which fails on the last row):

| Hosts | 100 | 400 | 1,000 | Ratio, target 1.5 |
|---|---|---|---|---|
| Evacuation of the worst host, virtual s | 1.99 | 1.97 | 2.00 | 1.02 |
| Control traffic per idle host, kB/s | 20 | 20 | 20 | 1.02 |
| Per host during the wave, mean | 41 | 40 | 40 | 1.02 |
| Busiest revoked host | 42 | 43 | 46 | 1.10 |
| Busiest other host without a catalog replica | 55 | 68 | 70 | 1.28 |
| Busiest host, which holds catalog shards | 80 | 103 | 140 | **1.76** |

## Faults

`evac drill run SCENARIO --seed N` at commit 80b5179 with seeds 1201 to 1205, one run at a time on virtual machines of
8 cores ([all runs](../testing/fault-matrix.md)). Ranges are over the worst case of each run. No run had a violation.

| | `faults` | `last-copy` | `repeated-waves` | `capacity` | Limit |
|---|---|---|---|---|---|
| Runs passed | 5 | 5 | 5 | 5 | 5 |
| Restart after a host failure, s | 5.6 to 6.5 | 4.4 to 4.6 | 4.4 to 4.9 | | 10 |
| Write stall after one host fails, s | | 1.3 to 1.9 | 1.4 to 1.9 | | 3 |
| Write stall during a revocation, ms | | | | 121 to 188 | 200 |
| Write delay after a zone is cut off, s | 16 to 23 | | | | |
| Pause p99, ms | 64 to 157 | 36 to 130 | 54 to 178 | 79 to 145 | 200 |
| Stale writes rejected | 15 to 29 | 0 | 0 | 0 | |
| Stale packets rejected | 1,358 to 1,499 | 0 | 0 | 0 | |

Only `faults` brings back a stale owner. The revocation figure is `stationary_disk_write_ms.max`; a VM that was itself
migrating waited up to 266 ms. The delay after the loss of a zone is a backlog of the fastest writers, while restarts and
repair saturate the 8 cores. An earlier commit, which delayed repair after a notice, lost a disk in one of five runs of
`repeated-waves`. That the delay was the cause is not proven.

At commit eb097d3, `faults`, `last-copy`, `capacity` and `smoke` passed with seed 1601 on the 32-core machine. `repeated-waves`
**failed** with a pause of 278 ms while it shared the disk with `last-copy`, and passed alone with 194 ms. A cutover waits for
a commit, so a saturated disk lengthens the pause.

The [soak](../testing/soak.md) passed with seed 1201. In 45 minutes it replaced 108 hosts, moved 172 of 172 VMs live with a
pause p99 of 149 ms, and restarted 80 within 5.2 s. A permanent agent's resident memory went from 77 to 79 MB, and a
gateway's from 39 to 41 MB.

10,000 [simulated fault runs](../testing/simulation.md) broke no invariant:
`EVAC_SIMULATION_SEED=1200000 EVAC_SIMULATION_SEED_COUNT=10000 go test ./internal/simulation -run RandomFaults -timeout 0`
takes about 11 core-hours.

## Commands

Wall time of one call in ms, at commit 678bda3, on `evac dev` clusters. The machine was shared.

| Command | 6 hosts, 12 VMs | 100 hosts, 1,200 VMs |
|---|---|---|
| `apply`, creating every VM | 92 | 9,381 |
| `apply --dry-run` | 49 | 71 |
| `vm list` | 42 | 82 |
| `status`, `events`, `vm show`, `host list`, `show`, `plan`, `cordon`, `uncordon` | 27 to 51 | 29 to 56 |
| `vm create`, `migrate`, `stop`, `start`, `delete` | 64 to 112 | 53 to 89 |
| `host drain`, `revoke` | 271 to 284 | 479 to 493 |

## Roofline

| Resource | Figure | Source |
|---|---|---|
| Link | 1.08 is the lowest ratio: headers take 4.6% at an MTU of 1,500, and pacing leaves 3% free. Pages sent twice, guest traffic and the handoff add the rest | Arithmetic |
| 16 GiB at 25 Gbit/s, TLS | 6.0 to 6.7 s with no other VM in the cluster, and a ratio of 1.13 at best in full-size, against 5.50 s for the memory alone | [Journal](performance-tuning.md) |
| CPU | About 5.5 CPU s per GB, both agents together: 15 cores at 2.8 GB/s. Kernel locks and copies each cost about twice as much as AES-GCM | `top` and `perf record -a` during full-size at commit ff6c276 |
| Page installation | 2.7 GB/s with 2 threads, 4.6 with 4, 3.8 with 8, on a shared machine. Huge pages were slower in drills | [Journal](../migration/memory-region.md) |
| Dirty-page scan of 16 GiB | 4.8 ms | `go test ./internal/memory -run '^$' -bench Scan` |
| fsync | 0.11 ms, p99 0.20 ms | Below |

## The pause

Three migrations of one full-size run: 16 GiB and 20,000 connections. `--agent-log-level debug` logs
the steps, and the gaps are from the probe's replies in the history.

| Step | ms |
|---|---|
| Stopping the guest | 0.1 to 0.3 |
| Last scan | 4.7 to 5.0 |
| Writing the last 1,000 to 1,500 pages and the device state | 2.0 to 2.1 |
| Installing them, and the reply to the source (by subtraction) | 2.3 to 6.2 |
| Commit | 2.1 to 3.8 |
| Total on the source | 12 to 17 |
| Resuming the guest, forwarding its held packets, and the probe's interval (by subtraction) | 3 to 14 |
| The client's gap at the cutover | 15 to 29 |
| The client's longest gap during pre-copy | 33 to 43 |

The drill reports the longest gap of the whole migration. In 7 of 9 migrations that was not the cutover
but a stall during pre-copy, which grows with the number of flows and with the CPU time that the hypervisor withholds. The goal of 20 ms is not reached. Connections
live in guest memory, so the handoff has no step per connection. At scale 1/256 the probe runs every
10 ms, and the median gap is 14 to 23 ms.

A VM in post-copy sends its pages onward at once, but its next cutover waits until it has all of them.

## Disk writes

`go test ./internal/blockstore -run '^$' -bench 'LocalSync|RandomWrite' -benchtime 2s`: 4 KiB
writes, with all replicas on one file system. One run.

| Write | Concurrency | IOPS | p50, ms | p99, ms |
|---|---|---|---|---|
| Local, with fsync | 1 | 8,370 | 0.11 | 0.20 |
| Replicated | 1 | 1,502 | 0.60 | 1.9 |
| Replicated | 32 | 8,175 | 3.0 | 16 |
| Replicated | 256 | 15,128 | 16 | 31 |

Clients saw a p99 of 37 ms in full-size, 22 ms in wave-cold and 313 ms in wave, which includes the first fill of the
standby copies (medians of the [drills](#drills)).

## Agent memory

`sudo scripts/measure-agent-memory`: resident memory and page tables beyond guest RAM, with 15 sparse
guests of 16 GiB, a 25 Gbit/s link and no standby copies. Three runs at commit 2f7e35e, beside other work.

| State | Median / worst, MiB |
|---|---|
| No guests | 40 / 40 |
| Tracking 15 guests | 135 / 136 |
| Peak on the source, up to four migrations at a time | 203 / 208 |
| Peak on the target, receiving all 15 | 229 / 232 |

The budget is 256 MiB. The streams that a host is receiving share about 24 MiB for unread data, and each
further incoming migration adds about 6 MiB of buffers. Before Linux 6.14, a target keeps 2 MiB of page tables per GiB of each
incoming guest until that has arrived.

An agent with 15 guests under load at scale 1/256 uses about 15% of a core
([journal](performance-tuning.md)).
