# Redis and a Go server beside tuned QEMU

## Problem

The [earlier comparison](../guests/qemu-migration.md) had a synthetic writer, 1 GiB and 1 Gbit/s, and preceded resident copies and patches.
[Performance](../performance/earlier-figures.md#against-qemu) has the method of this one. Each guest is filled once and then moved repeatedly, because
filling Redis takes over a minute under emulation. All runs had priority for CPU time over the machine's other work. No verification failed.

## Runs

In their order. Series A is 1f1b1ed with the CPU model `qemu64`, and series B is afb3dfc with the default model. QEMU has `downtime-limit=30`,
no bandwidth limit and fast announcements.

| Series, guest, load average | System | Total, s | Gap, ms | Pause, ms |
|---|---|---|---|---|
| A, Go, 4 GiB, 88 to 151 | evac | 0.83, 0.38, 0.32 | 141, 202, 196 | 42, 43, 30 |
| | `multifd=8` | 1.28, 1.27, 1.27 | 140, 275, 273 | 21, 9, 16 |
| | `multifd=16` | 1.28, 1.27, 1.27 | 275, 282, 264 | 13, 11, 9 |
| | `multifd=8+zerocopy` | 1.30, 1.27, 1.26 | 99, 288, 80 | 13, 23, 16 |
| | `multifd=16+zstd` | 1.43, 1.31, 1.40 | 101, 216, 283 | 12, 15, 19 |
| | `multifd=16+tls` | 4.18, 3.10, 4.40 | 108, 217, 119 | 17, 14, 15 |
| | `postcopy=0`, with preemption | 5.71, 5.67, 5.53 | 858, 474, 926 | 3, 3, 3 |
| A, Redis, 4 GiB, 61 to 106; ended early | evac, after 100 and 94 s of load | 0.36, 0.27 | 145, 147 | 34, 34 |
| | `multifd=8+zerocopy` | 1.31, 1.31, 1.31 | 130, 175, 116 | 13, 11, 10 |
| | `multifd=16+tls` | 4.65, 3.31 | 132, 254 | 18, 12 |
| B, Redis, 4 GiB, 22 to 110 | evac | 0.26, 0.30, 0.28 | 98, 148, 87 | 29, 37, 29 |
| | `multifd=8+zerocopy` | 1.30, 1.28, 1.31 | 149, 139, 252 | 9, 39, 11 |
| The same afterwards, 10 to 16 | `multifd=32+zstd` | 0.83, 0.83, 1.00 | 117, 125, 102 | 10, 9, 12 |
| B, Go, 8 GiB, 11 to 25 | evac | 1.48, 0.46, 0.39 | 71, 170, 113 | 27, 44, 40 |
| | `multifd=8+zerocopy` | 2.48, 2.51, 2.52 | 77, 99, 97 | 4, 25, 32 |
| | `multifd=32+zstd` | 1.49, 1.64, 1.69 | 96, 119, 118 | 10, 10, 14 |
| | `multifd=16+zstd+tls` | 3.05, 3.82, 3.94 | 211, 79, 219 | 11, 12, 11 |
| | `multifd=8+tls` | 11.33, 8.68, 8.56 | 129, 274, 270 | 12, 22, 11 |

With 1.25 GiB, one run each: post-copy after one pass took 1.09 s where `multifd=8+zerocopy` took 0.46, and post-copy with TLS 9.2 s.

## Where evac's time goes

`perf record -a` during the last move of the Go server in series A, and the agents' logs:

| Step | Time | Evidence |
|---|---|---|
| Start of the target's QEMU, and write protection | 100 ms | 70 ms of one thread in QEMU. The link is idle meanwhile |
| Verification of 3.4 GB, and 281 MiB of pages | 180 ms; 115 to 135 ms for Redis | Hashing took 0.25 CPU s on each host, and no CPU was idle |
| Pause | 30 ms | QEMU alone pauses for about 12 ms, without a commit |
| Until the first replies | 165 ms; 45 to 125 ms in series B | Translation. The four vCPU threads together got one core for 150 ms, and spent a fifth of it in `tb_lock_page0` |

QEMU's gaps fall into two groups, near 100 ms and from 210 to 290 ms, which fits a retransmission after a packet that was lost in the pause. evac holds
packets and had no gap above 202 ms, but pays the same translation after a longer pause. Half of QEMU's lower group is out of reach under TCG.

## Wrong guesses

- **That compression cannot beat 25 Gbit/s.** With 16 channels on a saturated machine it did not, and Redis seemed to meet its target. With 32 channels and idle cores it takes a third less
  than the link's time. It needs cores that belong to guests, and more channels were not tried. evac's s2 has no entropy coder and saves nothing on these values.
- **That `evac vm migrate` goes to the holder.** Without `--to` it asks placement, and the target loaded the copy over its link: 0.64 and 0.72 s for 1.25 GiB. Only evacuations
  prefer holders, so the benchmark names the holder. Its time therefore excludes the planner.
- **That a minute of load makes a Go heap stale.** It cost about 300 MiB. The bulk load before the first move cost half of the heap, because the default budget between zones
  refreshes 2 MB/s. Older copies lie between the two, and were not measured.
- **Filling Redis** took 125 s, and 68 s with `tsc=reliable`. The likely cause is that the guest read the HPET several times per command.

## Not built

Starting the target's QEMU during the transfer would save up to 100 ms (arithmetic). The engine now verifies pages after QEMU has started, so that no write of
QEMU's can go unnoticed, and a target whose driver is broken fails before any page is sent. Both properties would need a replacement.
