# Earlier figures of versions 2 to 4

The figures of the manual as they stood at c9b248ad. Most are from version 2, and all predate the disk log and packing.

The *ratio* is the evacuation time divided by non-zero memory / link rate. Only runs at scale 1 say how fast evac is; a scaled
drill tests scheduling and the promises. Links are shaped with `tc`, and nothing was measured on a physical network.

| Name | Hardware |
|---|---|
| Large machine | One virtual machine with 32 AMD EPYC vCPUs, 125 GiB, ext4 and Linux 7.3, shared by all hosts, gateways and clients |
| Small machine | 8 shared vCPUs and 32 GiB, with data on tmpfs. Speed varies by a factor of 2, and traffic between machines passes a user-space tunnel |

Drills run as `make build; sudo bin/evac drill run scenarios/NAME.yaml --seed N --output-dir DIR`, with default settings.
Figures are from format version 2 unless they say otherwise. The journal has [every run with its commit](version-2-runs.md), and [what version 3 costs](cost-of-the-fixes.md).

## Real size

Scale 1 and 25 Gbit/s on a large machine; median / worst of three runs, alternating with version 1. Every VM stayed live.

| Scenario | Passed | Evacuation, s | Ratio | Pause p99, ms | Request p99, ms | Disk write p99, ms |
|---|---|---|---|---|---|---|
| `real-size` (limits 0.3, 30 ms, 30 ms) | **0** | 1.3 / 1.4 | 0.24 / 0.26 | **51 / 82** | **101 / 139** | 42 / 52 |
| The same with version 1 | 0 | 7.6 / 7.8 | 1.18 / 1.43 | 74 / 218 | 65 / 214 | 5,412 / 7,173 |
| `real-size-heap` (limits 0.4, 30 ms, 30 ms), both of two runs | **0** | 0.9, 1.4 | 0.35, **0.58** | **32, 37** | 29, **43** | 36, 47 |

**Both scenarios miss the limit on the pause.** The 16 GiB VM's cutover took 11 to 19 ms, so the longer gaps lie outside it. The hypervisor
withheld CPU time in five of the six rounds, in all of version 1's, but the gap of 82 ms is from the sixth and is
[not explained](verification-speed.md#what-remains).

One run each, at scale 1:

| Scenario | Machine | Result | Verdict |
|---|---|---|---|
| `real-size-mixed`: links of 10, 15 and 25 Gbit/s, and a 16 GiB VM with three notices in 75 s | Large, at a load of 50 | 19 live moves; longest pause 37 ms, request p99 41 ms | Passed |
| `full-size`, without standby | Large, at a load of up to 97 | Ratio 2.25, pause 276 ms. Not measured on a quiet machine | **Failed** |

A copy into empty memory costs both hosts together 3.0 to 3.3 CPU s per GB on a small machine once its memory has been touched, 4.4 to 4.9 before,
and 4.8 to 5.8 on the busy large one. The target is 3. Run `go test -run '^$' -bench 'MigrateProcess/.GiB/empty' -benchtime 3x` in `internal/memory/migration`.

## Against QEMU

`sudo scripts/benchmark-qemu-stores` moves two equal Linux guests (4 vCPUs, QEMU 10.0.2, TCG) over 25 Gbit/s, one with plain QEMU and one with evac, alternately.
Three quarters of the memory are the heap of four Redis shards, or of a Go session store, with values of 2,000 bytes that zstd halves. Four connections send 2,400 requests/s
(Zipf 0.99, 10% writes). The *gap* is the longest time between two replies on one of them. Every reply was checked, and every key after every move.

evac has default settings, encrypts, and starts its target within its time. It moves the guest to its standby holder after a minute of load. QEMU's target is already running
with its memory allocated, and its client passes no gateway. The large machine was **not quiet**: load averages were 22 to 110 for Redis and 11 to 25 for Go. Median / worst of three:

| Guest | System | Total, s | Wire, MiB | Gap, ms |
|---|---|---|---|---|
| Redis, 4 GiB | evac | 0.28 / 0.30 | 98 / 107 | 98 / 148 |
| | QEMU, 32 channels with zstd ¹ | 0.83 / 1.00 | 1,685 / 1,688 | 117 / 125 |
| | QEMU, 8 channels with zero-copy | 1.30 / 1.31 | 3,589 / 3,603 | 149 / 252 |
| Go, 8 GiB | evac | 0.46 / **1.48** | 327 / 3,487 | 113 / 170 |
| | QEMU, 32 channels with zstd | 1.64 / 1.69 | 3,303 / 3,311 | 118 / 119 |
| | QEMU, 8 channels with zero-copy | 2.51 / 2.52 | 6,922 / 6,925 | 97 / 99 |
| | QEMU with TLS, 16 channels with zstd | 3.82 / 3.94 | 3,302 / 3,303 | 211 / 219 |

¹ Run afterwards, not alternately, at load averages of 10 to 16.

| Target | Result |
|---|---|
| Redis: four times sooner | **Missed**: 2.9 times sooner than with zstd, and 4.6 times than without. Over a third of evac's time is the start of QEMU |
| Go: twice as soon | Met in the median, with 3.6 times. **Missed in the first move** (1.0 times), whose copy predates a bulk load that rewrote half of the heap |
| At most half of the gap | **Missed:** 0.84 of QEMU's best for Redis, and 1.16 for Go. Under emulation, a new QEMU process needs 45 ms or more to translate the guest's code again |

The [journal](qemu-comparison.md) has every run, and QEMU's other options.

## Scaled waves

Every VM stayed live. `wave` has the median / worst of three runs of version 3, and the others one run.

| Scenario, scale 1/256 | Machines | Worst host, s | Ratio | Pause p99, ms | Verdict |
|---|---|---|---|---|---|
| `wave` | 1 large | 5.4 / 6.1 | | **113 / 115** | **Two of three failed** its pause limit of 100 ms, as did one of three with version 2 |
| `wave-cold` | 7 small | | 1.159 | 61 | Passed |
| `short-notice` | 7 small | 13.8 | 0.119 | 73 | Passed |

With some seeds, the fleet of `wave` [refuses](../../docs/capacity.md#spare-memory) the last large VMs.
Its disk write p99 was 297 / 302 ms, first standby fills included.

## 400 hosts

**`ferrowood` fails.** One complete run at scale 1/256, on 104 small machines; the [journal](../packets/gateway-congestion.md) has the three that were stopped.

| | Machines | VMs live | Worst host, s | Pause p50, p99, ms | Verdict |
|---|---|---|---|---|---|
| `ferrowood`: 400 hosts, 12 gateways | 104 | **703 of 709** | 15.8 | 121, **9,008** | **Failed**, with seven of its nine checks |
| A sixth of it: 66 hosts, 2 gateways | 18 | All | 9.3 | 37, 63 | Passed |

The tunnels of nine gateway machines dropped packets from the start of the wave. That would explain the failures, but most violations were not examined.
With overloaded gateways, 18 hosts and 240 VMs on the large machine fail the checks that need timely replies, but pass no packet of an old epoch and lose no write.

## Scheduling

One small machine; median / worst of three runs. Version 1 ran on the same machine, between them or before them.

| Scenario | Passed | Figure | Now | Version 1 |
|---|---|---|---|---|
| `busy-guests` | 3 | Longest pause, ms | 92 / 92 | 12,164 / 15,574 |
| | | Longest disk write, ms | 353 / 406 | 27,841 / 38,277 |
| | | Page writes achieved while evacuating | 24% / 22% | 37% / 27% |
| `hot-writers` | 3 | Longest pause, ms | 133 / 179 | 565 / 585 |
| `postcopy-slow-link` | 3 | Longest pause, ms | 39 / 50 | 834 / 1,787 |
| `slow-targets` | 3 | Ratio | 1.102 / 1.122 | 1.215 / 1.231 |
| `mixed-hosts` | **2** | Ratio | 1.155 / 1.155 | 1.201 / 1.238 |
| | | Longest pause, ms | 57 / **103** | 28 / 52 |
| `missed-deadline` | 3 | Live fraction | 0.520 / 0.519 | 0.538 / 0.500 |

Of 100 simulated fleets whose bytes fit 80% of the notice,
99 kept every VM live on links of 8 to 20 MB/s, and 97 on 2 to 5 MB/s. `EVAC_SIMULATION_SEED=2001 EVAC_SIMULATION_DEADLINE_COUNT=100 go test
./internal/testing/simulation -run FitFourFifths` runs both.

## Busy CPUs

Median / worst of three runs of `taskset evac drill run SCENARIO --data-dir /dev/shm`, alternately with version 3, on a Xeon of 2.8 GHz whose other cores were overloaded.
The [journal](cpu-shortage.md#a-budget-per-host-and-a-weight-per-guest) has every run, and the gain of each change alone. With the data on a saturated disk, `postcopy-busy-cpus` still paused for **305 to 425 ms**.

| Scenario | Cores | Figure | Now | Version 3 |
|---|---|---|---|---|
| `postcopy-busy-cpus` | 4 | Longest pause, ms | 142 / 165 | 391 / 421 |
| `full-host` | 6 | Longest pause, ms | 151 / **202** | 285 / 561 |
| | | Ratio | 1.44 / 2.04 | 1.05 / 2.84 |

`go test -tags cluster ./test/cluster -run '^$' -bench Pause` fails if a pause in these scenarios or in `smoke` exceeds 200 ms. It needs an idle machine.

`full-fleet` and `zone-reclaim-tenth` have one run each, of version 3 on 32 idle cores, and **both failed** their limits. The first had a ratio of 0.37 and a pause p99 of 63 ms.
The second kept 120 of 123 VMs live, with a pause p99 of 372 ms.

## Short notices

`short-notice-heaps` at scale 1/256 on four small machines. Every run passed, and every VM stayed live in both waves.

| Warm-up | Runs | Worst host, s | Pause p99, ms | Refresh, of the link | Between zones, per host and day |
|---|---|---|---|---|---|
| 10 minutes; median / worst | 3 | 14.2 / 18.5 | 88 / 90 | 7.7% / 7.9% | **$4.14 / $4.28** |
| 30 minutes, with a refresh that aimed 1.5 s higher | 1 | 20.3 | 112 | 9.1% | **$4.21** |

The targets are 22 s, toward 15, then 200 ms, 15% and $4. Only the run of 18.5 s had probes charged to the budget between zones in full, as they are now.
It cost $3.70. The [journal](refresh-cost.md#runs) has the commits.

VMs that stayed live on nine such hosts and one small machine, in one run per row. Version 1 has only `write_size` added.

| | `notice-curve`: 60 s | 30 s | 20 s | 10 s | `whole-zone`: 120 s |
|---|---|---|---|---|---|
| Default | 16 of 16 | 15 of 15 | **4 of 15** | 5 of 19 | 44 of 44, in 89 s |
| Version 1 | 13 of 15 | 5 of 16 | 6 of 17 | 1 of 16 | 42 of 42, in 99 s |
| `--no-standby` | 9 of 15 | 5 of 16 | 4 of 16 | 0 of 12 | |

The hosts expect 30 s, and get these notices one after another within four minutes. By the third, the holders had no room, and eleven
loads [shared the links of two empty hosts](refresh-cost.md#loads-that-share-a-link) until all were too late. That run
predates the [admission of loads](../../docs/migration.md#scheduling).

### Working sets

The ratio of `real-size-heap --scale 16` with other values of `working_set`, `write_size` and `warmup`. One run each, on a small machine with ext4 beside three other runs.
With its expected notice of 120 s on 25 Gbit/s, refresh takes 0.07% of the link.

| Copy | Writes | 15% of the pages | 60% | 100% |
|---|---|---|---|---|
| 2 minutes old, resident | 64 to 512 bytes | 0.11 | 0.15 | 0.17 |
| 2 minutes old, resident | Whole pages | 0.19 | 0.58 | 0.62 |
| 10 minutes old, resident | 64 to 512 bytes | | 0.33 | |
| 10 minutes old, `--standby-files-only` | 64 to 512 bytes | | 0.45 | |

### Cost of the refresh

`refresh-cost` is unscaled: 8 GiB of the same guests, with both copies in files, on 4 vCPUs with ext4. One run each, in minutes 12 to 16.

| | Measured | Target |
|---|---|---|
| Cores per 100 GiB of guests, owner and holders | 0.59 in `perf` samples of the refresh and its streams; 0.83 with their share of the Go scheduler | 1 |
| A holder's disk reads and writes, per 100 GiB of copies | 150 and 130 MB/s | |
| Request p99; with `--no-standby` | 1.9 ms; 2.4 ms | 10% more |
| Disk write p99; with `--no-standby` | 15 ms; 43 ms | 10% more |

The hypervisor withheld more CPU time in the run without standby, so the latencies **do not resolve** a difference of 10%.

## Faults

Five seeds each on small machines, three of them for each run of `filled-disks`. Ranges are over the worst case of each run.

| | `filled-disks` | `last-copy` | `repeated-waves` | `faults` | `capacity` | Limit |
|---|---|---|---|---|---|---|
| Runs passed | 5 | 5 | 5 | 5 | 5 | 5 |
| Evacuation, s | 39 to 95 | 3.7 to 5.6 | 3.7 to 5.7 | 3.5 to 4.9 | 1.1 to 2.2 | The notice |
| Pause p99, ms | 83 to 142 | 74 to 120 | 51 to 68 | 55 to 112 | 89 to 149 | 200 |
| Restart after a host failure, s | | 4.2 to 4.4 | 4.4 to 5.7 | 5.4 to 6.9 | | 10 |

An earlier series of `capacity` **failed** once, with a pause of 200.5 ms. At scales 1/1536 and 1/2048, `filled-disks` keeps every VM but **fails** the pause limit.

The latest 3,450 [simulated fault runs](../../docs/verification.md#random-simulation) passed, 845 of them on d342cdc. The [journal](../testing/simulation-exemptions.md#batches) has their commits, and the failures of earlier batches.

## Agent restarts

`scenarios/agent-restarts.yaml` (18 hosts, 24 VMs, scale 1/256) kills one or all agents eleven times for 1 s, nine times during a migration, and one agent for 8 s.
Three seeds on a small machine passed. Only the VMs of the agent that stayed away restarted, after at most 4.7 s. The longest pause of a migration was 3.7 s, and the
longest wait of any VM for a reply or a disk write 5.9 s. At real size, with one guest of 8 GiB on three hosts, that wait was 3.3 to 3.4 s in two runs.

## The pause

A cutover stops the guest, scans for written pages, sends them and the device state, commits, and resumes the guest with its held packets.
`--agent-log-level debug` logs the steps. The commit waits for a sync on a majority, so a saturated disk lengthens the pause. Connections live in
guest memory, so no step depends on their number.

A drill reports the longest gap between replies during the whole migration, including its probe interval and any stall in pre-copy.
A VM in post-copy sends its pages onward at once, but its next cutover waits until it has all of them.

## Disk writes

These figures and those of checkpoints are from the disk protocol of version 3. Three stores in one process on a large machine, with encrypted connections over loopback. Run in `internal/disk/diskservice`; `TMPDIR` holds all replicas.

```sh
export TMPDIR=/dev/shm
go test -run '^$' -bench 'RandomWrite|SequentialWrite' -benchtime 2s
go test -run '^$' -bench BenchmarkRebuild -benchtime 1x -rebuild-gib 10    # also with -link-gbit 25
go test -run '^$' -bench 'BenchmarkRebuild|WriteDuringRebuild' -benchtime 1x -rebuild-gib 3 -target-directory /var/tmp
```

Median / worst of three runs, for rebuilds after one warm-up. On ext4, all three replicas of a guest's write go to one device.

| | tmpfs | Target | ext4 | fio on that device |
|---|---|---|---|---|
| Sequential 1 MiB writes at depth 16, MB/s | 1,041 / 1,036 | 600 | 476 / 459 | 1,797 / 1,611 |
| The same with 128 KiB | 847 / 832 | 600 | 332 / 325 | |
| Random 4 KiB writes per second at depth 32 | **20,500 / 19,700** | 40,000 | 6,500 / 6,000 | 26,200 / 22,800 |
| Rebuild of 1 GiB, GB/s | 4.1 / 4.0 | 2 | | |
| Rebuild of 10 GiB (3 GiB to ext4), GB/s | 5.2 / 5.0 | 2 | 2.0 / 1.8 | |
| Rebuild of 4 GiB at 25 Gbit/s, GB/s | 2.8 / 2.8 | 2.5 | | |
| CPU s per rebuilt GB, both ends | **4.2 / 4.3** | 3 | 3.1 / 3.3 | |
| Write p99 during a rebuild / without one | | 4 | **4.8 / 5.0** (6 to 8 ms) | |

The first three rows are from version 3, whose [undo log](../disks/undo-log.md#cost) reads and journals what a small write replaces. They predate its copy of the written blocks, whose [cost](cost-of-the-fixes.md#all-fixes) was measured on a slower machine.
The warm-up, which touches the machine's memory for the first time, rebuilt 10 GiB at 1.3 GB/s. The journal has the
[bottlenecks](disk-speed.md).

## Checkpoints

These figures do not include the reading back of uploaded objects, or the [wait for a full replica](../../docs/disks.md#checkpoints) that can delay a release until 15 s before the deadline. Drills with `--object-store`, on small machines: one run each, and three machines for `filled-disks-short-notice`, whose seed 5 ran on the large one. Every promise held, and every VM moved live.

| | Release time, at most 20 s | Ratio |
|---|---|---|
| `last-copy` | 5.8 s | 0.72 |
| `repeated-waves` | 6.1 s | 0.30 |
| `filled-disks-short-notice`, seeds 1 to 5 | 10.2, 12.5, 17.0, 13.5, 12.0 s | 0.38, 0.54, **0.81**, 0.73, 0.47; the limit is 0.8 |

In `all-holders`, at scale 1 on the large machine beside other work, two new replicas of a disk with 10 GiB were backed 0.6 to 0.9 s after they were added
(three runs), and those of one with 1 GiB after 0.4 to 0.5 s (two runs). The guest reached only 1,500 to 2,500 of the scenario's 5,000 writes per second, as it does without a store.

`go test -run '^$' -bench WriteDuringCheckpoints -benchtime 1x` in `internal/disk/diskservice` writes 5,000 random blocks per second to 1 GiB. Three stores and the bucket share
one process on a small machine. Median / worst of three alternating runs:

| | Without a store | With one | Target |
|---|---|---|---|
| Write p99, ms | 2.7 / 3.1 | **3.3 / 3.6** | 10% more |
| Peak of the bucket / live data | | 1.88 / 1.89 | 2 |

## Object store

`evac dev up; evac dev exec -- scripts/benchmark-clones` on a small machine: six hosts with 1 Gbit/s, and an image of 1 GiB with 64 MiB written. Three runs:

| | Seconds | Target |
|---|---|---|
| Import of the image | 1.2, 1.3, 1.5 | |
| 100 clones running | 6.3, 7.8, 7.2 | 30 |
| Export of one, while all 300 replicas fetch | 10.6, 9.2, 14.4 | |
| Snapshot of one | 0.2, 0.2, 0.2 | |
| Restore of that snapshot, with the stop and the start | 3.1, 3.2, 3.0 | |

In one run of `throttled-store` on a small machine, the store refused 4,846 downloads above its quota. All 17 VMs moved live, the hosts were released within
11.3 s, and every replica was full after 377 s. A guest that reads unfetched blocks under such a quota can [wait over a minute](../migration/standby-relay.md).

[Cost](../../docs/cost.md) has the dollars per host and day.

## Replicated services

On the large machine, beside other work. Linux guests are emulated. The [journal](../guests/guest-services.md) has every run.

| | Result | Target | Method |
|---|---|---|---|
| 64-byte UDP packets/s without rules, median / worst | 416,000 / 394,000 | | `BenchmarkIngressRules` in `internal/route/gateway`, ten alternating rounds |
| With 100 rules on each VM | 428,000 / 385,000 | 10% less | |
| From a notice until a guest prints `restart_expected` | 0.60, 0.74 s | 2 s | Two runs of `TestGuestThatCannotBeSaved` in `test/qemu` |
| etcd's longest time without a commit, in each of four waves | 0.35 to 0.98 s; **up to 1.5 s** in a run without CPU priority | Its election timeout, 1 s | [Three runs](../../docs/verification.md#replicated-services) |
| After the loss of its leader's zone | 2.1, 2.2, 2.6 s | 3 s | |
| 100 groups of three: time until none has a majority in one zone, after replacements for a whole zone | 92, 102 s; 0 after smaller waves | 120 s | One simulated run of four waves: `EVAC_SIMULATION_GROUP_COUNT=100`, `-run GroupsStaySpread` |
| Restarts and broken connections in a zone partition of 20 s, with a failover timeout of 30 s | 0, and 0 of 4,591 | 0 | One run of `partition-timeout` |

## Cost at three revocations a day

One run of `evac drill run cost` on a [small machine](#earlier-figures-of-versions-2-to-4), at scale 128: nine hosts in three zones, each with 12.7 VMs and 138 GB of guest
memory. Bytes are the report's `billed`, multiplied by the scale; request counts are as measured. The target for the total is $8.

| Per host and day | Quantity | Cost | Source |
|---|---|---|---|
| Migration between zones, rebalancing included | 112 GB | $2.24 | Measured |
| Standby between zones | 42 GB | $0.84 | Measured |
| Repair between zones | 5 GB | $0.10 | Measured at scale 1024, with disks 60% full and ten times the writes |
| Requests, mostly of the standby refresh | 429,000 puts and lists, 363,000 gets | $2.30 | Measured |
| Requests whose number follows the bytes: uploads, fills and fetches | | $0.84 | Arithmetic, with six layers per checkpoint |
| Second manifest, reading back, and the scrub | 18,000 puts, 100,000 gets | $0.13 | Arithmetic, with one checkpoint per VM and minute |
| Storage, at the peak of 1.9 times the data | 1.55 TB | $1.19 | Arithmetic |
| **Total** | | **$7.64** | About $8.85 for 15 VMs and 150 GB, by proportion |

Two larger items do not depend on revocations:

| Per host and day | Between zones | Cost |
|---|---|---|
| Replication of 100 writes per VM and second | 1.0 TB | $20 |
| The gateway hop of 3,000 requests per VM and second, with gateways in all three zones and no address pools | About 3.9 TB | About $77 |

[Address pools](../../docs/address-pools.md) cut that hop to $0.80 in a [run](../packets/home-zones.md#measurements) in which every VM stayed in its home zone. The tables above predate them.

## Closing 20,000 connections

When a guest with one emulated CPU kills a process that has 19,900 connections, another session of that guest stalls for 1.7 s (1.3 to 2.2). Under plain QEMU with a tap device it stalls
for 2.7 s (1.4 to 4.2). These are medians and ranges of eight runs on 8 cores of `go test -tags cluster ./test/qemu -run '^$' -bench MassClose -benchtime 1x`.

## Not measured since version 1

The [figures of version 1](version-1-figures.md) are the latest for `ferrowood-crash`, `ferrowood-three-zones`,
the soak, the idle cost, the agent's memory and the duration of commands.

## Resources of drills

`slow-wave` has 120 hosts and 1,800 VMs on one machine. A quarter of it took 6 cores, 10 GB of memory and 6 GB in `--data-dir`. Checking the 0.9 GB history of `ferrowood` took about 90 s.

## Stalls of clients

After a fault of 5 s, Linux clients stalled for 7 s with Reno and up to 23 s with BBR. A coordinated upgrade stalled packets and disks for about 2 s in a [test](../upgrades/coordinated-restart.md) on one machine.

## Cost of standby copies

For a host with 150 GB of guest memory, at $0.02 per GB between zones:

| Traffic between zones | Volume | Without an object store | With one |
|---|---|---|---|
| Refresh, at the default budget | At most 183 GB a day | $3.65 a day | About $2 |
| First fill | 117 GB | $2.30 | $0.04 |
| New fills after each revocation, with one copy per VM | 234 GB | $4.70 | $0.08 |
