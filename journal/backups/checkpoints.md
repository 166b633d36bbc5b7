# Checkpoints and backed replicas

## Problem

A rebuild copied the whole disk between hosts. A full 100 GB disk takes 80 s of a 10 Gbit/s link, so it was lost if all
its holders got 30 s, and hosts with full disks were needed until their deadline. The design called for checkpoints in
an object store, and for replicas that count as copies once they have the tail.

## Decisions

**A backed replica is a complete replica with absent blocks.** The alternative was a third state beside rebuilding and complete.
Every rule about trust, takeover and removal would then have needed a new case and a new proof. As it is, they are unchanged, and
four places ask whether a replica is full: the removal of another, full strength, the choice of the uploader, and the order of reads.

**Backed replicas hold no pin.** The plan was a pin for each, kept also after its removal. But an absent block is like a damaged one: its stamp
is a bound, after which no batch has written it. Any checkpoint from that bound on has its value, so the latest one serves every
replica, and the existing repair code accepts it as one more source. That also removed the case of a source that is backed by a
newer checkpoint than its target, which would have had to fetch first. Pins would have kept hours of garbage while replicas fill.

**The replica is not reset to the checkpoint.** Writes reach a new replica before its rebuild begins, and a returning one has useful blocks.
Extents that the checkpoint covers become absent from the source's summary alone, 32 bytes each. In the others the source mentions only tail blocks.
Listing the absent ones would cost 2.7 KB per extent in each direction (arithmetic), more than the tail of a scaled disk.

**The rebuild does not ask the store.** It always ends as backed. Only the release of a full replica waits for a listing of the objects.
Probing first and copying everything after a failure would lose the disk when an outage meets a short notice.

**A batch counts as acknowledged if every recorded replica has it.** Waiting for the writer's announcement never ends on an idle or stopped disk.
The model found what this relies on: a replica that joins afterwards must catch up with its source before its promotion, or a takeover
from it discards the checkpoint's batch (`NO_CATCH_UP`). The rebuild already did. The commit raises `Record.Acknowledged`, so no older copy is served.

**The checkpoint's stamp is that of its last write, not the replica's progress.** The empty batch of an attachment can be abandoned even
after it was announced, and the surviving chain can have lower stamps.

**No log of deletions.** An object's name has the one version for which it can be committed, and only the latest checkpoint can be pinned or
extended. Any committed record therefore proves which objects are garbage for good, however old that record is.

**Compaction is an upload that begins earlier.** Merging objects would read the store; the uploader already has the blocks with their stamps.
It decides for each of 256 sections, within a budget of four tail shares, so a checkpoint never waits for the rewrite of a whole disk, and the
bucket never holds two copies of it. A rolling rewrite alone would leave some 900 layers on a 100 GB disk (arithmetic), hence the merges by size.

**A pin that overflows continues.** Copy-on-write for a whole upload cannot work: 100 GB at 200 MB/s, beside 5,000 writes per second, saves gigabytes.
Beyond 64 MiB the pass omits overwritten blocks, and another pass uploads what changed meanwhile. Only the last must be exact.

**An urgent upload yields to guest memory.** Its disk has a replica that outlives the notices, the uploader's, and the first upload of a disk lasts minutes.
A leaving host uploads nothing: its tail goes to the successors directly, once.

**Readability is checked by a listing, on demand.** Reading each object's index takes 3,200 requests per 100 GB, and 64 KiB each, which is 12 s of a scaled link
for 15 disks. A listing every 15 s for every backed replica would cost $5 per host and day (all arithmetic). Neither finds damaged bytes.

## What the checks found

- Reading the code for the absent bound showed that it can exceed `State.Acknowledged`. `ReadChanges` would then have sent absent blocks
  as corrupt ones in a takeover. The rebuild now raises that stamp to the checkpoint first.
- A test that flips one byte of each object lost the disk in some runs: the listing succeeded, and the last full replica was deleted before the
  fetch had read that byte. A drained host, or one with a small disk, now waits for one full successor. For a large disk under a deadline the risk remains.
- In 5% of the simulation's first seeds, a recovery lost the catalog's settings, and with them the store. Backed replicas then never filled,
  and nothing said so. They now copy from full ones, and `evac status` asks for the setting.
- A snapshot could pin a checkpoint that shared a lost object with its predecessor. A pin now lists the objects. Seed 1218 then pinned a lost manifest
  that the host had cached, so the check reads that again too.
- `test/models/checkpoint.pml` has 1.0 million states with takeovers and a tail copy, and 1.5 million with two uploaders, pins, collection and a
  forced recovery. Each of 15 weakenings gives a counter-example. The two halves are not searched together.
- A drill seeds its disks with the link caps lifted, but the agents still paced their uploads at the scaled rate: six minutes for
  `filled-disks-short-notice` (arithmetic). The failpoint `seeding` lifts that pacing for the same phase.

[A review](checkpoint-review.md) has since changed how objects are verified.

## Measurements and misses

[The figures](../performance/earlier-figures.md#checkpoints) are from the first day of this code.

- **Write p99 rose by 24%, not 10%:** 3.07, 2.44 and 2.68 ms without a store, and 3.58, 3.31 and 2.90 ms with one. The median did not change. It was not profiled.
  Under uniform overwrites each checkpoint uploads about five times its tail, in one burst, and the benchmark's bucket shares the process. Pacing that burst is untried.
  Drills at 800 writes per second were too noisy to say more: 9.0 and 18.1 ms without, 10.1 and 20.4 ms with.
- **The bucket peaked at 1.86 times the live data** over four minutes and four overwrites of 1 GiB, as in one minute. Of that, 1.4 is the trigger, and the rest is the
  budget of one compaction, which matters less on a larger disk.
- **The time until a disk is safe still grows a little with its size,** by 0.3 s from 1 to 10 GiB. A random tail touches more extents of a larger disk, and each is one request.
- **Seed 3 of `filled-disks-short-notice` missed its ratio.** The last three VMs of one host each loaded their standby copy from another host, in 5 to 7 s. One migration was then
  aborted for a slow target just after its load, and repeated it. Whether third copies or fetches took a part of that target's link was not established.
