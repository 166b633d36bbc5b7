# Replica format 2: slots under a hash chain

## Problem

Format 1 ([disk-local-storage.md](disk-local-storage.md)) kept each checksum beside its block, and a zero entry was valid.
A zeroed or outdated file therefore read as zeros or old data, and rebuilds spread that. Startup unlinked files that it
could not place. Every byte was written twice, and a rebuild reached 95 to 290 MiB/s even on tmpfs.

## Options

Prototypes of three layouts came first, on seven cores of the same machine.

| Layout | Sequential MB/s, random writes/s on tmpfs | Outcome |
|---|---|---|
| In place, large writes bypass the journal | 530, 54,000 | Rejected: a torn write destroys acknowledged data. |
| A log | 539, 55,000 | Rejected: garbage collection, and 4.4 GB of index per host (arithmetic). |
| Slots: small writes journaled, whole extents redirected | 555, 53,000 | Chosen. The package comment has the layout. |

Where the result differs from that prototype:

- **Extents stay at 512 KiB instead of 1 MiB.** A slot is then a page of entries and 128 blocks, which is the layout of a
  format 1 file. The migration moves no block and needs no space, and is atomic with the manifest. Entries also keep whole
  stamps. The price is 275 MB of table for 4.5 TB instead of 103 MB (arithmetic).
- **The table is stored in chunks of 4 KiB.** Two alternating files would rewrite 6.4 MB per full replica at every commit.
- **Small writes use the page cache,** so one goroutine per replica applies them. Only runs of 128 KiB and more are direct.
- **Batches are applied when they are durable,** not when they are acknowledged. See [disk-data-path.md](disk-data-path.md).
- **The journal has two segments of 32 MiB that grow on demand,** because a drill has 40 hosts on one device.

## Decisions about damage

- **Whatever fails validation becomes damaged blocks.** The first plan was to quarantine a replica with a bad table, but one flipped
  bit would then cost a whole last copy. A lost entry page costs 512 KiB, and a lost chunk 64 MiB.
- **A damaged entry keeps an upper bound of its stamp.** A peer that has reached the bound, and whose own stamp is within it, has
  the right value. Format 1 compared the progress of the two replicas instead, which a steady writer kept from matching.
- **Replay is per replica.** Frames are found again by a marker and carry the count of frames that were synced before them, which
  tells damage from a torn last write. Only the replica that lost a record needs a resync.
- **Journaled data is encrypted with a key in the replica's index file.** Overwriting a deleted replica's frames was rejected: it
  needs their offsets in both files, stale segments included, and up to 16,000 small writes. Freed blocks on the device are not erased.
- **A failed sync is sticky, and a replay first drops the cached pages.** On ext4 under Linux 6.12, with one second of EIO in an
  emulated guest, format 1 lost 62 of 63 acknowledged blocks silently. Now 65 of 65 were intact, also after eviction and a remount.

## What the randomized tests found

- A lost entry page of a disk's last, partial extent marked the entries beyond the end as damaged, so digests never matched again.
- A directory whose creation had failed at its sync was never synced by the repetition, and a power loss took every replica (1 seed of 150).

Each safeguard was then removed in turn, with 30 seeds of each of three tests:

| Removed | Failing runs of 90 |
|---|---|
| Sync of a slot before its record | 13 |
| Digest of the entry page | 11 |
| Digest of the table chunk | 19 |
| Alternate position of the entry page | 24 |
| Reuse of a slot only after the commit | 17 |
| Condition on a copied extent | 3 |

## Copies and the guests' latency

`BenchmarkWriteDuringRebuild`, 2 GiB from tmpfs to a shared ext4 disk, load average 10 to 18, two alternating runs:

| Concurrent slot writes | GB/s | Write p99, ms | Quiet p99, ms |
|---|---|---|---|
| One per stream (8) | 1.16, 1.86 | 21.6, 14.5 | 8.6, 2.0 |
| 4 | 1.18, 1.47 | 12.8, 8.0 | 1.9, 1.9 |
| **3** | 1.19, 1.30 | 7.5, 6.3 | 2.3, 1.9 |

The limit costs up to 30% of the rate, so it applies only while the host has guest writes. A first series at load 50 had
suggested that limits only do harm; its quiet p99 varied from 5 to 22 ms. Reads on the sources have no such limit.
