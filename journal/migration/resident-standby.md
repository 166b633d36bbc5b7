# Resident standby copies

## Problem

Unscaled, a standby file gained almost nothing: `full-size` had a ratio of 1.05 with it and 1.12 without
([standby-memory.md](standby-memory.md)). The holder's disk gave 1.1 to 1.2 GB/s, and the target had to allocate
every page after the notice. A ratio of 0.3 gives a 16 GiB VM 1.6 s at 25 Gbit/s, of which its written pages need 0.55 s
of link. No disk and no allocator supplies the other 15 GB in that time.

All runs were on 32 shared vCPUs with Linux 7.3 and no huge pages. Each figure is one run, beside other work.

## Decisions

**The copy is the future guest's memfd.** A resident copy is a `memory.Region` without a guest. The target starts the
guest on it, and the migration engine treats its pages as untrusted. A pool of pre-faulted pages would have saved only the
allocation, not the read.

**A Region owns its memfd and its bitmaps, and has one owner:** a held copy or a guest. After an abort, `Detach` makes a
new Region on the same memfd, so no state of the dead guest survives. The set of stored pages is rebuilt from the memfd
itself. An agent that takes over a running guest therefore needs only that guest's descriptors; resident copies end with
the agent.

**Caches are outside `UsedBytes`.** Placement, refusals and the reserve are unchanged; a property test compares a ledger
with caches to one without. A reservation already evicts, so freeing overlaps the creation of a VM's groups.

**Priority is the VM's share of its own host's memory,** because one host's loads run in parallel and the largest ends last.
A copy displaces another only with twice its share.

**The file is written behind.** Without a file, an eviction in a wave would leave a VM with nothing just when it needs
the copy. Writing through would keep the first fill and every refresh on the disks of guests. So one writer per host
saves new blocks with the disk idle three quarters of the time, and saves refreshed blocks every 5 minutes. The price is that
an early eviction loses pages, which the owner uploads again after its next renewal.

**Stale pages are loaded from the file too,** if the holder is the target, since it reads whole blocks anyway. After
one-byte writes to half of all pages, a simulated source sent 0.335 of its memory without this, 0.068 with it, and
0.070 to a resident copy.

## `real-size`: not met on a busy machine

| State | Move | Seconds | Ratio | Sent, GB | Agent's pause, ms | Load average |
|---|---|---|---|---|---|---|
| Adoption | First | 4.17 | 0.78 | 1.67 | 21 | 37 to 73 |
| Adoption | Second | 2.45 | 0.46 | 1.60 | 15 | 37 |
| Mapped copy and source, with the slow setup below | First | 4.15 | 0.78 | 1.65 | 28 | 68 |

The ratios are the logged durations over 5.35 s; neither run reached its report. The bytes would allow 0.1. CPU time is the
limit: verification reads 15 GB on each host, and the agents together got about 7 cores. No drill ran after the last two fixes
below. Faults on the source's read mapping were the largest remaining item, about a sixth of the CPU time. Keeping that mapping
while the copy is resident would remove them for 2 MiB per GiB, and was not tried.

## Memory for a create

| Freeing 2 GiB of one memfd | Seconds |
|---|---|
| Closing it | 0.63 |
| Punching holes, 1 thread | 0.55 |
| Punching holes, 4 threads | 0.61 |

The inode's lock serializes hole punching, so only different copies are freed in parallel. Reusing the memfd, cleared, was
not built: sizes rarely match, the memfd is sealed, and one bug would show a guest another VM's bytes. A new memfd cannot.

One thread allocated those 2 GiB in 1.2 s, so I assumed that a head start of 0.7 s would keep the freeing ahead of any
guest. That was wrong. `BenchmarkCreateThatEvictsCopy`, with a host, a copy and a guest of 16 GiB and eight allocating threads:

| Variant | Guest's delay, s | Freeing, s | Peak above the host's memory, GiB | Load average |
|---|---|---|---|---|
| Head start only; page faults | 0.70 | 6.9 | **2.0** | 58 |
| Short head start; `UFFDIO_COPY` | 0.11 | 7.8 | **6.4** | 88 |
| The same, paced | 0.10 | 6.9 | -0.2 | 75 |

Pacing sums the allocated blocks of the host's memfds every 5 ms while an eviction is incomplete. Within 256 MiB of the
capacity it throttles a booted guest, or holds the installs of a migration. QEMU's own migration stream is not paced.

## Encryption

AES-CTR runs at 3.6 GB/s on one thread with 16 runs per block. GCM would need 16 bytes per page beside the file, or break
direct I/O, for integrity that the source's hashes give already. CTR must never repeat a counter, so each page has a
version of 4 bits and each block a generation: 2.3 MiB per 16 GiB. XTS needs no state, but `x/crypto/xts` encrypts 16 bytes
per call; it was not measured.

## Not built

A source that is not leaving could keep a departed VM's memory as its new copy, with `Detach`. That saves one fill after
a move onto the holder. But such sources are mostly hosts that are short of memory, where the copy would be evicted first.

## Failures on the way

- The QEMU driver refused every adopted copy: it took any stored page for a write before dirty tracking. No test with
  the process driver or the simulation could show that.
- In `real-size-heap` the evacuator left the holder after 1.1 s, because patches used only 200 MB/s of the link and it
  looked starved. The VM arrived on the third target after 13.9 s, a ratio of 5.6, with its memory verified. Tolerating three
  times a full copy's link time was not enough: at load 200 it left the holder at 97 MB/s, with 0.8 GB planned. The source
  itself was short of CPU time, so the full copy **missed the deadline**. A patching transfer that meets the goal is now kept.
- Dropping a resident copy's page tables saves 2 MiB per GiB, but page faults were then 16% of both agents' CPU time in the
  move. The copy now stays mapped. That first added 0.85 s to the setup, because the receiver closed its userfaultfd,
  which rewrites every entry. It now keeps that descriptor.
