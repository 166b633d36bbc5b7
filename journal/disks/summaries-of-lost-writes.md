# Lost writes that the guest had overwritten

**Found by** the random fault seeds (a model's test), in one or two of 10,000.

## How it showed

Both members of a log were destroyed, one after the other. The guest had overwritten every block of the writes that only they had, and the disk stayed `disk_lost`.

## Cause

Nothing that survived said [which blocks those entries had changed](fault-seeds.md#why-lost-writes-that-were-overwritten-stay-a-limit).

## Fix

Every entry of a log of two members now passes through the record, to raise its [commit limit](limit-for-every-log-of-two.md). That command also names the blocks. The record keeps the latest four summaries
of 16 ranges each, and a copy that has later values of all blocks of a summary closes its hole over those stamps. The model has the rule, with the mutation `ignore-summarized-blocks`.

Two options were rejected by argument. If the writer sent the blocks to a joining replica, they would end with a writer that crashes. If a copy closed the hole for the untouched blocks alone,
a VM would boot with unreadable blocks while the hosts that have them are only down.

## What no rule can know

A write whose block numbers are on no surviving host [may have changed any block](fault-seeds.md#why-lost-writes-that-were-overwritten-stay-a-limit). That remains so if all three members of a log are lost,
and for writes older than the summaries. Removing the bound would make the record a second index of the disk. The bound so decides how often the rule helps: only for the last 64 ranges or fewer.

## Cost

Up to about 1 kB per record. There is no further message.

**Tests.** The scenario `DiskContinuesIfItsLostWritesWereOverwritten` failed in both variants before. `LostWriteNeedsAnOperatorUnlessItWasOverwritten` keeps the refusal for a block without a later value.
