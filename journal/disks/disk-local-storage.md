# Local storage of disk replicas: sparse files behind one shared journal

This is format 1. [replica-format.md](replica-format.md) has its successor.

## Problem

A block, its stamp and its checksum must change together across a power loss, with one sync per
batch, for about a hundred 100 GiB replicas per host.

## Options

| Option | Outcome |
|---|---|
| Blocks in Pebble | Rejected without measurement. Compaction rewrites block data, and a corrupt table or a full disk affects the whole store, where one block should be repaired or one replica removed. |
| Write in place and sync each replica's file | Rejected. A torn write destroys the old, acknowledged value, and the replicas of a host cannot share a sync. |
| Sparse files and one redo journal per host | Chosen. Every block is written twice. |

## Measurements

`go test ./internal/disk/blockstore -run '^$' -bench . -benchtime 1s` on a shared 32-core AMD EPYC VM
with a load average of 12 to 20. Three hosts run in one process and **share one ext4 virtual
disk**; the network is in memory, with TLS and no latency. Writes are random 4 KiB blocks in the
first 256 MiB of a 100 GiB disk. Each cell lists three runs.

| Operation | Per second | p50, ms | p99, ms |
|---|---|---|---|
| Local overwrite and `fdatasync` | 7,099 / 7,129 / 3,000 | 0.14 / 0.12 / 0.28 | 0.24 / 0.30 / 1.4 |
| Replicated write, 1 in flight | 1,360 / 1,346 / 685 | 0.67 / 0.69 / 1.1 | 2.1 / 2.0 / 5.2 |
| 32 in flight | 6,148 / 6,132 / 3,933 | 3.9 / 4.4 / 6.5 | 19 / 14 / 25 |
| 256 in flight | 12,231 / 12,700 / 7,965 | 19 / 20 / 33 | 31 / 30 / 58 |
| Attachment, moving between hosts | 353 / 241 / 261 | 2.7 / 3.5 / 3.4 | 5.1 / 13 / 8.8 |

A single write costs about five local syncs. Three of those are the replicas' syncs on the one
device. On tmpfs, with the collector's limit at 500 MiB, the p50 was 0.30 ms and 256 writes in
flight reached 39,000 per second (one run), so the device bounds the throughput above.

## What each change gained

- **Padding the journal with zeros.** Until both journal files have reached their full size, each
  append makes ext4 commit metadata. With 256 KiB of zeros after an extending write, the p50 of a
  single write fell from 995, 946 and 909 µs to 631, 479 and 618 µs in alternating runs.
- **Wrong guess: garbage collection.** It took 29% of the CPU profile, but `GOGC=off` with a
  500 MiB limit raised the rate at 256 in flight only from 13,400 to 15,500 per second (one run
  each). A custom block encoding was therefore not written.

## Remaining headroom

The acknowledgement waits for the page-cache writes to the replica file (13% of the CPU profile),
although only the journal sync is needed for durability. Rebuilds also pass through the journal,
which doubles their local writes. Their rate on a fast link has not been measured.
