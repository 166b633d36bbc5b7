# The disk data path: batches in flight and copies from all sources

## Problem

With one batch in flight ([disk-replication.md](disk-replication.md)) and blocks encoded as CBOR twice, sequential writes
reached 56 to 70 MiB/s. A rebuild stored a read error as corruption and was promoted with it. A takeover trusted a
rolled-back replica over a rebuilding one, and copied a corrupt block in flight over two intact ones.

## Takeover with several batches in flight

A model of the protocol requires that the unacknowledged batches are replayed in order, with their own data.

| Option | Outcome |
|---|---|
| Apply only acknowledged batches, and truncate the journal at a takeover | Not built. Reads need an overlay, and table commits must carry the pending batches over. |
| Apply at once, and keep a copy of each unacknowledged batch | Not built. The copies must survive restarts and table commits too. |
| Apply at once, and send all blocks with a stamp after the acknowledged one as **one atomic batch** | Chosen. It equals the replay in order with nothing in between, and needs only the stamps. Replaying batch by batch from the current contents would be wrong. |

A rebuilding replica that is ahead supplies that batch too. If the most advanced replica has a corrupt block in it, the takeover
chooses a lower head where the other replicas prove that nothing acknowledged is lost. Otherwise the block becomes damaged everywhere.

## Rebuilds

Completeness is now proved per block (`replicastore/difference.go`), so the final comparison with a single source
([repair-scheduling.md](repair-scheduling.md)) is gone. Streams claim extents from one queue; what a source lacks goes to the others, and an
idle stream repeats a late request. A returning replica reads the blocks that it keeps. That makes a resync of a full disk take a
minute instead of a second (arithmetic), but its promotion lets intact copies be deleted.

A block that is corrupt on every source must not keep the rest from leaving, so it is stored as damaged. Refusing to delete
any removed replica beside a damaged copy would then keep it forever. It instead offers itself as a source, and goes once that has gained nothing more.

## Measurements

Three stores in one process, TLS over loopback, tmpfs. The machine had 32 vCPUs, a load average of 10 to 50 and varying steal time.
Single runs differ by a factor of two and more, so only neighbours in a row are comparable.

| Random 4 KiB writes per second at depth 32 | Without | With |
|---|---|---|
| One stack growth per handler, and no copy of an entry page per write (different times) | 16,500 | 26,700 |
| A batch waits for half the queue depth, three pairs | 26,700; 15,900; 25,600 | 25,600; 24,200; 30,800 |
| The same for the whole depth, which is one batch in flight | 26,700 | 14,300 |
| Pooled record buffers | 28,900; 30,900 | 29,600; 31,000 |
| `GOGC=800` (not adopted) | 24,200 | 30,800 |

I had expected allocation to be the limit, but pooling gained almost nothing. The target of 40,000 needs a mean of 0.8 ms per batch. A batch
takes 0.9 ms at the median and passes 13 goroutine handoffs, and collections add the tail. No thread is saturated. Acknowledging
before the write in place would save an estimated sixth, but reads would have to wait for it; it is not built.

A rebuild of 3 GiB took 5.2 CPU s per GB: 1.0 in `pwrite`, 0.6 in `pread`, 0.7 in sockets, 0.75 in AES-GCM, 0.5 in copies and 0.1 in
checksums. The kernel and TLS alone exceed the target of 3.

A rebuild of 10 GiB reached only 0.9 to 1.2 GB/s, against 2.6 to 4.2 for 1 to 3 GiB, with 3.4 s per GB in `pwrite`. The likely cause is the first
use of the virtual machine's memory: fio's tmpfs writes also fell from 10 to 3.4 GB/s beyond 21 GiB, and a 1 GiB rebuild beside 28 GiB
of other files reached 0.9 GB/s. The control without those files reached only 1.2 GB/s at load 38, so this is not proved.

[disk-speed.md](../performance/disk-speed.md) continues these measurements.
