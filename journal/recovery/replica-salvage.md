# Salvage of quarantined replica files

## Problem

Files that no manifest named, and a last replica with a damaged journal record, were kept. `evac status` did not count
them, and `evac vm recover` reported the disk as lost. One damaged manifest made all data of a host unusable.

## Options

- **Scan the files.** Checksums tie each block to its index and stamp, so the table could be guessed. But nothing tells
  a half-rebuilt replica from a sparse one, and its missing blocks would read as valid zeros. Rejected untried.
- **A second manifest.** It shares the rollbacks of the first, and does not travel with one replica's files. Rejected untried.
- **A description in each index file.** Chosen. A table commit repeats a changed replica's element of the manifest there,
  under the sync that the file needs anyway. That is at most 33 KB for 100 GB. A replica that was only sealed costs one more sync.

The records after the description are in the journal, whose marker only the manifest has. Each journal file begins with
that marker, so the start that finds orphans copies the file under it. A salvage is then the ordinary load and replay.
It runs in memory first, so that the operator's request changes only the most advanced copies.

## Choices

- The replay stops at the first missing record. Applying later ones would keep more writes, but yields a state that the
  disk never had, without any read error.
- A rebuilding replica without a gap looked like enough to recognize lost records. It is not: a prepared resync looks the
  same, and has old data under a new fence. `State.HasLostRecords` tells them apart.
- The first version failed when the files returned under a new host ID. The controller gave that host an empty replica
  of the same disk, which blocked the salvage. Such a host now takes one only while a trusted source exists.
- A damaged manifest still stops the agent, like any other incomplete data directory. One rename confirms the loss.
- Orphans were collected by the scrub, up to 6 hours late. They are now checked every 10 s.

## Limits

An orphan without a valid description cannot be salvaged, nor can files of format version 1. An orphan is not merged with
a rebuilding replica. Copies of the journal are never removed automatically.

## The migration from version 1

It read 32 replicas at a time, but the pages of each one in turn, so one large disk had a queue depth of 1. It now has
64 reads in flight for the whole host. In simulated time, 1,024 extents of one replica take 16 read latencies. No real device was timed.
