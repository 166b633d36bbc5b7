# Standby copies on a disk that repairs fill

## Problem

In a run of `notice-curve` at scale 512, a load on its own holder ended after 0.2 s with 0 pages and "the peer closed the stream".
The source had to send every page, and the VM missed its 30 s notice.

The notice itself had filled the holder's disk. The holder got at least 34 replicas of the leaving host within 0.8 s, beside about 43 of its own.
By arithmetic, 77 replicas of 200 MiB are 94% of its 16 GiB. Above 90% a holder dropped copies, those of leaving owners last. That order
has no effect when the replicas alone exceed 90%: every copy goes. The holder checks every 5 s, and by its start time a check was due shortly after the notice.
None of the 17 other loads of that evacuation used this holder.

The drop was logged only at debug level, so this is an inference from the logs. `load_test.go` reproduces the mechanism, and such a drop is now logged at info level.
A wrong first guess was a load that starts before the target expects it; the reply to the prepare request excludes that.

## Options

| Option | Verdict |
|---|---|
| Only retry the load | No effect here, because the copy was gone. |
| Never drop a needed copy | A drain can last indefinitely, and the copy could keep a replica off the disk for that long. |
| Drop a needed copy only above 98% | Chosen. A copy is needed if its owner is leaving or its VM is migrating to the holder. |

A failed load is also attempted up to three times, for the blocks without a result. A stalled load, or one that took over 0.5 s to fail without a page,
is not repeated, because delegated pages wait behind all other migrations.

## Limits

A holder that has neither the gossip about the notice nor the prepare request still drops the copy above 90%. Repairs that fill a disk beyond 98% still
cost the copies; the placement of repairs does not take that into account. The drill has not been repeated with this change.
