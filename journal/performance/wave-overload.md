# Why `wave` collapsed with standby memory

## Problem

With standby memory, `wave` failed three times of three on a quiet machine: two runs never ended, with
over 500 degraded disks, and one had a ratio of 0.52 and no probe replies
([standby-memory.md](../migration/standby-memory.md)). The guess was that the first fill saturates the shared disk.
That was one of five causes, and the least important.

All runs here are at scale 1/256 on 32 vCPUs with one ext4 disk. Other work ran at the lowest priority,
and the hypervisor took 0 to 46% of the CPU time. The steady load of `wave` needs 18 to 20 cores and about
half of the disk's 8,000 to 15,000 writes a second, so little is left for any burst. Each figure is one run.

## The two collapses

Both sustained themselves after their trigger was gone.

**Clients and gateways.** Three minutes after the start, the drill was still opening connections. The
clients had dialed 979,000 times for 26,000 connections, and a gateway's TUN device had dropped a million
packets. Its queue of 30,000 packets delayed each by over 900 ms, the dial timeout, so every dial failed
and was repeated.

| Change | Result |
|---|---|
| A pool drops to one dialer after a failure | 4,500 dials a second instead of 13,000; still no dial succeeded |
| `renice -15` of the gateways | None. The kernel weighs sessions, and each node is one |
| Nice -10 for the gateways' sessions | All connections were open within 10 s |

The forwarding thread used only 0.37 cores; its threads waited for a processor 3.5 times as long as they
ran. A gateway had the CPU weight of one host, but carries the packets of 21. The testbed now gives
gateways and clients, which stand for separate machines, nine times that weight. Hosts are not favoured,
not even revoked ones: that would move the delay to where no measure sees it.

**Rebuilds blocked the journal.** Ten seconds after the notices, owners removed 565 replicas, 59 to 66 on
each of nine hosts. These were the survivors of the revoked zone, which received all 180 rebuilds. The
journal has two segments of 32 MiB, and a full one waits for the checkpoint of the other. A rebuild fills a
segment in 3 s, while the checkpoint's random writes took much longer. All writes then stalled, the replicas
were removed, and their replacements did the same to the next hosts. Any slow disk could cause this, with or
without standby. A rebuild may now fill only a quarter of a segment while a checkpoint runs. It loses no
throughput, since checkpoints bound it anyway. Letting the segment grow was rejected: replay recognizes a
damaged segment by its length.

**The first fill** did cause one burst of 518 removals, when it overlapped with the seeding of the disks.
Uploads now wait in proportion to the replicas' sync latency and to the lateness of the host's timers.
The copies' own writes are no signal, because the disk's write cache absorbs them. This change was not
measured alone.

With these changes `wave` kept every promise at a ratio of 0.156, but with pauses of 575 ms.

## The pause

The pauses were equal for all VMs of a source, and fell in the first three seconds. Rows after the first
have a warm-up of 65 s, and each includes the changes above it.

| Change | Ratio | Pause p50 / p99, ms | Commit p99, ms |
|---|---|---|---|
| All loads start within 0.3 s | 0.156 | 328 / 575 | 509 |
| A load starts when the link's backlog no longer covers it | 0.120 | 169 / 318 | 457 |
| Replicas and voters are replaced at 6 to 15% of the notice | 0.102 | 60 / 128 | 438 |
| Dropped standby files are removed after the migrations | 0.083, 0.098 | 86 / 148, 72 / 133 | 85, 60 |
| Loads start up to 150 ms apart; also the gateway's queues and the engine's buffer pool | 0.112 | 35 / 75 | 207 |

- **Replacing disk replicas later was a mistake, and is withdrawn** (it is in 6c9fcd8). I had argued that a disk
  with two other complete replicas loses nothing by waiting up to 18 s. But the links idle meanwhile, and a second
  wave needs that time: one run of `repeated-waves` [lost a disk](../testing/fault-matrix.md). The delay is not proven to be
  the cause. Voters still wait. All `wave` figures below the second row include the delay, and `wave` has not run
  without it; expect longer pauses. Delaying only rebuilds that take a fraction of a second would keep both gains,
  but the controller does not know a disk's allocated size.
- **A notice deleted 2.3 GB of standby files.** On a file system mounted with `discard`, that stalled every
  sync for 450 ms, and with it the first commits. I had blamed the creation of 180 replicas.
- The longest requests to bystanders looked like lost packets. They were checks that had queued behind a
  disk write on the same connection.

## The projection

It was 0.5 to 1 s too low on almost every host, because the link is idle until the first load has ended.
It now adds 0.5 s. One host in about eight still took 2 s more: its last VM's holder had given its memory to
the VMs of other sources, so 53 MB crossed the holder's link. The choice of a holder now reckons with a third
of the copies from the owner's zone. A host cannot know who else will get a notice, so this error remains
possible.

## Full size

`full-size` with standby, a warm-up of 50 to 75 s and one move of 16 GiB:

| Variant | Ratio | Pause, ms | Latency p99, ms | From the disk |
|---|---|---|---|---|
| Before | 1.23 | 213 | 383 | 4.9 GiB |
| At most 6 threads fill the memfd (dropped) | 1.48 | 194 | 533 | 6.7 GiB |
| Waste during a load is not counted, and uploads read pages twice | 1.01 | 30 | 23 | 6.1 GiB |
| The same with at most 5 filling threads, beside a test run (dropped) | 1.62 | 41 | 35 | 8.1 GiB |

- Pages that were invalidated during the load counted as waste, against only the pages that cross the link.
  The engine therefore chose post-copy for a calm guest, and requests waited for up to 1.2 s.
- Linux moves a page to its active list at the second read, under a lock that allocation needs too. With
  standby, that was the read of the migration. Reading took 11% of the machine before, and 3.5% after.
- What remains is the lock of the target's memfd: 52% of 32 cores at 3.2 GB/s. Limiting the threads freed
  the cores but lowered the rate. The disk gave 1.3 GB/s. A ratio of 0.35 needs 9 GB/s into one memfd and
  6 GB/s from one disk; huge pages or several memfds per guest might give the first, and were not built.
- Disk writes stalled for up to 2.5 s during these loads, close to the removal of a replica. A load now
  pauses while a sync has taken over 100 ms.

## The alternating runs

Commit 07d0819 on a machine of its own, in this order. "Wait" is the time that its 32 vCPUs waited for the hypervisor.

| Seed | Standby | Wait, s | Ratio | Pause p50 / p99, ms | Replicas removed | Projected and actual s | Verdict |
|---|---|---|---|---|---|---|---|
| 301 | off | 2,843 | | | | | no report after 600 s |
| 301 | on | 1,961 | 0.156 | 143 / 486 | 103 | 3.7 5.8, 5.6 7.8, 4.0 5.8, 3.8 5.6 | failed: pause, latency |
| 302 | off | 1,876 | 0.965 | 41 / 107 | 60 | within 5% | failed: ratio, pause |
| 302 | on | 2,581 | | | | | no report after 600 s |
| 303 | off | 754 | 0.934 | 27 / 118 | 0 | within 3% | failed: ratio, pause |
| 303 | on | 1,299 | 0.121 | 42 / 92 | 0 | 4.2 5.7, 3.9 3.8, 4.2 4.2, 4.3 4.3 | passed |

**A collapse remains, also without standby.** The two runs without a report used 18 to 19 cores to their
end, and had not exited 80 s after SIGINT. Their logs were lost, because the command printed them only afterwards.
Two complete runs removed replicas of healthy hosts, so the guess is the same cycle of removal and rebuild,
started by a stall of the whole machine. Pinning the drill to 16 cores did not reproduce it in the first minute.

`short-notice` on the shared machine, seeds 201 to 203, alternating:

| Standby | Live | Seconds | Pause p99, ms | Projection error, worst host |
|---|---|---|---|---|
| On | 1.0, 1.0, 1.0 | 14.5, 13.7, 18.0 | 40, 90, 147 | 11%, 8%, 23% |
| Off | 0.39, 0.36, 0.33 | The deadline | 48, 81, 18 | |

## The third collapse

A run on the shared machine, with 15 to 45% of CPU steal, collapsed with its logs kept: 630 degraded disks, 912
removals of replicas on live hosts, and most disks left with one. Seven hosts logged ENOSPC from a *sync*, with 50 GB free.

**ext4 had promised the free space to other files.** For a delayed write into a large file, it sets aside up to 8 MiB
around the block. That does not show in `df`, only in `/proc/fs/ext4/*/mb_groups`. A replica is sparse and gets scattered
blocks, and the 1,890 replicas of `wave` have 760 GB of length on a disk of 252 GB. One host's checkpoint had run
for two minutes, so both journal segments were full and every write stalled.

| 9,000 random blocks into 100 files of 400 MB | Space set aside | Sync of 3,000 blocks |
|---|---|---|
| `pwrite` | 34 GB | 0.34 to 0.50 s |
| `fallocate` of the block, then `pwrite` | 0.1 GB | 0.24 to 0.27 s |

Runs of fewer than 32 blocks are now allocated exactly. A host that does not overcommit its disk was never at risk
of ENOSPC. Whether this caused the two earlier runs without a report cannot be known.

**Removals fed themselves.** With that fix, the next run collapsed while it seeded its disks beside another drill:
7,834 removals in five minutes, at 20,000 writes and 5,800 discards a second. An owner removed a replica that was one
second later than the fastest. When all disks are slow that is chance, and every removal adds a rebuild and a deletion.

- The wait for a late replica on a live host is now 20 times the longest recent wait for the *fastest* replica, from
  the old limit up to a minute. One stalled disk among healthy ones is still removed within 3 s.
- A slow replica that is one of the last two stays until two others have the batch. Removing it never let a write end
  sooner, since two replicas are needed, and it had left whole fleets with single copies.

**Small disks wait again.** The controller now reads the size of its own replica. Repair waits for the migrations
only if the copy takes at most 1 s of the link, so the disks of `repeated-waves` start at the notice.

| Run on the shared machine | Removals of live replicas | Result |
|---|---|---|
| Before all changes, steal 15 to 45% | 912 | Collapsed after the notices |
| Exact allocation of all runs, and the rule for the last two replicas; beside another drill | 7,834 | Collapsed while seeding |
| All changes, beside other work | 0 | Ratio 0.112; **failed** with a pause of 151 ms |
| All changes, shortened; a disk load that ended before the seeding | 0 | Passed: 0.09, 49 ms |
| All changes, shortened; 160 writers of 1 MiB saturate the disk for 45 s of the seeding | 38 | Whole again within 15 s. Passed: 0.08, 69 ms |

The loads differ between the rows, so the gain of each change by itself is not known.

## The alternating runs at 80b5179

| Seed | Standby | Steal | Seconds | Ratio | Pause p50 / p99, ms | Quiet latency p99, ms | Projection error by host, % |
|---|---|---|---|---|---|---|---|
| 1201 | on | 2% | 4.9 | 0.108 | 24 / 65 | 3.3 | +6, +2, -18, +1 |
| 1201 | off | 1% | 42.5 | 0.918 | 20 / 54 | 2.1 | +1, 0, +1, 0 |
| 1202 | on | 2% | 4.3 | 0.087 | 17 / 60 | 2.2 | +9, +10, +12, -1 |
| 1202 | off | 1% | 41.0 | 0.903 | 14 / 20 | 2.0 | +2, +2, +4, +1 |
| 1203 | on | 1% | 4.0 | 0.087 | 24 / 62 | 3.0 | +3, +6, +8, +6 |
| 1203 | off | 4% | 46.4 | 0.940 | 28 / 84 | 6.0 | -4, -1, -1, -2 |

No replica of a live host was removed. Against the baseline, on a second machine of the same size, seeds 1211 to 1213:

| Scenario | Commit | Ratio | Pause p99, ms | Disk write p99, ms | Hypervisor wait, s | Passed |
|---|---|---|---|---|---|---|
| `wave` | 1e610ff | 0.934, 0.927, 0.925 | 122, 150, 255 | 73, 66, 48 | 165, 53, 10 | 0 |
| `wave` | 80b5179 | 0.098, 0.078, 0.084 | 51, 49, 57 | **301, 218, 244** | 45, 28, 311 | 3 |
| `wave-cold` | 1e610ff | 1.274, 1.391, 1.189 | 222, 99,112, 119 | 129, 218,524, 65 | 274, 901, 17 | 0 |
| `wave-cold` | 80b5179 | 1.178, 1.176, 1.161 | 77, 59, 57 | 27, 29, 18 | 44, 229, 7 | 3 |

The baseline's second `wave-cold` collapsed, with 90% of the VMs live and 151 violations. The slower disk writes of `wave` there were
not traced. The figure includes the warm-up, in which the first fill writes 20 GB to the one disk; on the first machine it was 28 to 57 ms.
