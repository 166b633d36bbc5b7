# Sending changed pages as patches

## Problem

`filled-disks` paused for 227 to 791 ms against 200. A scenario of 9 hosts and 36 VMs at scale 2048 (610 kB/s, disks of 4 to 6 GiB,
two holders revoked) reproduced it in a minute: 522 ms, with a median of 213. A guest writes about ten pages for every
request, and each takes 6.7 ms of that link. Separately, a standby copy was useless for a page that had changed in one byte,
which is most pages of a garbage-collected heap.

## Who knows the old version

| Option | Cost | Built |
|---|---|---|
| The source keeps old pages and sends exact differences | 4 KiB per page; cannot serve a copy that is minutes old | No |
| The source keeps block hashes | 3% of all guest memory, and it is wrong after any damage | No |
| **The target sends block hashes on request** | One round trip, and 3% of the page on the direction that an evacuation leaves idle | Yes |

The last has no state that an abort, a reconnection or a damaged copy could invalidate. Every patch carries the hash of the whole
page, so block hashes need only 32 bits, and verifying an unchanged page is a patch without blocks. The pause makes the round
trip only if whole pages would take longer. Fault replies stay whole.

The block size is from arithmetic. A write of 288 bytes touches 800, 416 and 352 bytes of blocks of 512, 128 and 64 bytes, whose
signatures have 32, 128 and 256 bytes. 128 has the lowest sum.

## The pause on a slow link

One run per row unless two seeds are listed, at a load of 50 to 125 on 32 cores. 8 to 13 migrations each.

| State | Median, ms | Longest, ms |
|---|---|---|
| Before | 213 | 522 |
| Patches | 105 | 202 |
| A round is finished while at most 24 pages are invalidated | 68 | 169 |
| The same up to 96 pages, and a second round | 68 | **360** |
| The pause is postponed while the path to the group takes 40 ms | 55, 74 | **211**, 107 |
| The preemption of other traffic is renewed meanwhile | 97, 60 | 164, 185 |

- Patches alone did little at first. Ten pages that every scan of 25 ms finds written count as 400 pages per second, against the link's
  150, so the engine chose post-copy before it had sent them once. The second change left 2 post-copies of 8, and the third none.
- The remaining long pauses had 11 to 14 pages. They waited in queues that unpaced traffic had filled, probably voter replacements;
  one commit took 270 ms. The request before the pause had taken over 100 ms each time, but the third attempt paused regardless.
- In the last two rows no standby copy was ready, probably because disks had become faster to seed, so those runs moved all memory.

In virtual time, the bytes from the pause on fall from 36,921 to 3,495 (`TestPatchesShortenThePauseOnASlowLink`).

## A copy on the target

In virtual time at 12 MB/s, a copy of one minute gives a ratio of 0.124 with partial writes to 60% of the pages, and 0.166 with
whole writes to 15%.

`BenchmarkMigrateProcess`, 2 GiB at 25 Gbit/s, CPU seconds of both hosts per GB of guest memory, at a load of 45 to 90. Durations
varied by a factor of four between equal runs, so they decide nothing here.

| Target | Variant | CPU s/GB | Sent / size |
|---|---|---|---|
| Empty | 16 flows; 4 flows | 3.15; 2.94 | 1.01; 1.02 |
| 15% rewritten | `pread`; mapping | 1.34; 1.17 | 0.18 |
| 60% changed in two ranges | No patches | 2.06 | 0.62 |
| | `pread` | 2.24, 1.88 | 0.14 |
| | Mapping | 1.64, 1.76 | 0.15 |

**The source still reads every page after the notice.** Stored hashes would be only as right as dirty tracking. Reads on one
thread cost, in CPU seconds per GB that is read:

| Method | Sequential | Every seventh page |
|---|---|---|
| `pread` | 0.30 | 0.49 |
| `process_vm_readv` | 0.34 | 0.46 |
| New mapping; its removal | 0.26; 0.11 | 1.04; 0.77 |
| Populated mapping | 0.10 | 0.18 |

So the source maps its memory only when the target has a copy, keeps the page tables for all passes, and removes them after the
cutover. The table above omits most of that removal. I expected the mapping to halve the time; on the busy machine it saved none.
It does avoid the LRU lock, where `pread` spent 55% of a verification on pages that had been read exactly once before.

In the first drill with a resident copy of a heap, the planner took the low wire rate for a slow target and left it for a full
copy of 11 s. It now compares with the whole memory, and with a margin.

Not measured alone: windows of hashes in bytes (32 frames per flow bound a verification to 6 GB/s at a round trip of 10 ms), and one
acquisition of the sender's mutex per batch (flows had waited for it a quarter of the time).

## Not solved

**Empty targets miss 3 CPU s per GB.** One post-copy of 16 GiB took 5.9, and the page cache lock of the memfd cost more than encryption
and decryption together. Huge pages avoid it, but `MADV_COLLAPSE` took 4.1 s per GB here, against 0.65 for `pwrite`;
see [memory-region.md](memory-region.md).
