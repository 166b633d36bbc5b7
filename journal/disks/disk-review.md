# Review of the disk engine

A model read the code of replica format 2 and of the new replica-set rules line by line for lost writes, wrong data,
disks that stay unavailable, and costs that appear only at real size. The seeded tests passed throughout. Each finding
below has a test that failed before its fix.

## Old blocks in a finished rebuild

A copied block was installed only if the local stamp still *equalled* the one in the inventory. If the target could
not read the entry page, the inventory held upper bounds instead. One live write to that extent then made the copy go
block by block, every condition failed, and the extent counted as rebuilt with its old blocks and valid checksums.

The condition is now "no later stamp". Reading the blocks back after each commit would also work, but costs a read
and repeats the copy. The model test missed it because the read error and the write must meet in one extent.

## Freeing space blocked the host

All writes of a host wait when a journal segment fills before the previous table commit ends. That commit also punched
discarded slots, and waited for unlinks. One run with 2,000 slots on ext4, on a loaded machine:

| Operation | Measured | For 100 GB (arithmetic) |
|---|---|---|
| Punch one slot | 253 µs | 48 s |
| Last close of an unlinked file | 0.1 s per GB | 10 s |

A replica reports a stall after 2 s, so one guest's `fstrim` would have removed the replicas of every other disk on three hosts.
Both now run in the background. Merging adjacent punches was rejected without a trial: a long punch holds the inode
lock, which blocks that replica's writes in place and, through them, the next commit. Slots whose punch a restart
interrupts keep their space until they are reused.

A version 1 file has all slots in the first of eight files, and only every eighth extent allocates there. Overwriting a
migrated replica therefore doubled it (17.2 MB for 8.4 MB of data). Such slots are now punched.

## Intact replicas were discarded

`DiscardReplicas` is exempt from the rule of two copies, so each of its callers needed a second look.

- **After a power loss** the replicas differ by the batches in flight. Only the most advanced one was trusted, and the
  others were discarded. The disk had one copy until a resync had read all of it. Trusting two replicas that agree with
  each other would be simpler, but serves old data if both were rolled back by one write. The controller now sends
  them the missing batches under their writer's version, which is the same as a delayed message.
- **A takeover** that missed two replicas which were ahead discarded both. If the third crashed first, it waited for
  good. It now repeats its survey. With a working replica it does so three times at most, because a replica whose
  storage has stalled fails every survey and still rejects the batch at once.
- **A resync** replaced intact blocks with the damage of its only source. Only a deletion offered a repair first; now
  the resync does too.

## A witness that was ignored

A revocation leaves two complete replicas and a rebuilding one. After one crash and one restart, the survivor had
nothing to be compared with. A replica that was created in the running process and has one batch has every
acknowledged batch since, so it now counts. A resync does not: it may be exactly as old as the rollback.

## Later work

The review left a full file system, the time of the migration and unserved files open. See
[read-only replicas](read-only-replicas.md), [salvage](../recovery/replica-salvage.md) and [the review of the trust rules](replica-trust-review.md).
