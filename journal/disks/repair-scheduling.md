# Scheduling disk repair against deadlines

## Problem

The first runs of the two full-disk scenarios failed (scale 1/1024, one 8-core machine per run, seed 1).
One copy of a full disk takes 36 s of a link.

- `last-copy`: three of nine VMs missed a 120 s deadline although each needs about 2 s of link. One
  migration of 6 MB took 43 s.
- `repeated-waves`: a disk was lost. It was down to one copy when that copy's host crashed, 5 s after
  the second wave's deadline.

## Causes

1. Every disk's second copy ran in the urgent class, above guest memory. In a small fleet almost every
   surviving host receives such a copy, so almost every migration target was starved.
2. Ranks were compared only among the streams of one sender. Two copies into one host split its link,
   and both ended after 80 s instead of after 36 and 72 s.
3. Replicas are placed at the notice, one per zone. The 24 rebuilds of the first wave all went to the two
   remaining hosts of that zone: 432 s of link each. The two hosts that joined 30 s later stayed idle,
   and so did the downlinks of the third zone.

## Options

| Option | Outcome |
|---|---|
| Give migration a fixed share of the link beside urgent repair | Not built. It slows the only copy of a disk, which must outrank memory. |
| Place by repair backlog at the notice | Not built. All controllers decide in the same millisecond, and it cannot use hosts that join later. |
| A second copy is urgent only while that is what meets its deadline | Built, for cause 1. |
| One order for all copies of the cluster: rank, then age | Built, for cause 2. |
| A waiting rebuild moves to a host whose link is free; the host grants that to one controller at a time. A disk with one lasting copy may leave its zone. | Built, for cause 3. |

The three changes were run together on the scenarios, so their separate gains there are not known. The
last one has its own test on the simulated network.

A moved rebuild has to keep its position in the record. Removing it and adding another would make the
disk's other waiting rebuild the urgent one, and leave the one on the free link in the background.

## A disk lost to one crash

In a drill on a machine at load 200, a disk with three complete replicas was lost when its owner's host
crashed. The logs show that the other two replicas had just been removed. The owner's own log ends before
that, so the cause is inferred: starved of CPU, it took both for unresponsive, and committed their removal
in favor of its local replica. No write had been acknowledged without them, but removed replicas are not
trusted again.

A removal that leaves one complete replica now needs more than lateness: a suspect host must also ignore
a fresh request for 0.5 s, and one that answers heartbeats gets 10 s. Trusting a removed replica again,
by merging it with the writes of a rebuilding one, would close the rest of the window and is not built.

## The end of the last second copy

`repeated-waves` lost a disk again ([runs](../testing/fault-matrix.md)), and only its console log was kept. Two new runs with
logs showed how little time there is. After the second notice, about a dozen disks have one lasting copy. They
have six uplinks as sources, each copy took 42 s, and the leaving hosts were released after 72 to 98 s of their
120 s. A third turn on one uplink ends at 126 s.

The comparison below is on the simulated network: 14 hosts, 12 disks that lose zone a and, 10 s later, get a notice in
zone b. A copy takes 35 s of a link. The figure is the time until every disk has two lasting copies, for five
random placements. The links bound it at 87 s for the first and about 70 s for the others.

| Variant | Seconds | Mean |
|---|---|---|
| Before: one source, in turn by age | 107, 114, 111, 100, 82 | 103 |
| Before, and a rebuild moves to a shorter queue | 106, 99, 111, 103, 93 | 102 |
| All sources at once, in turn by age | 130, 100, 111, 103, 112 | 111 |
| All sources, equal shares | 115, 97, 110, 111, 99 | 106 |
| All sources, most remaining bytes first | 108, 111, 112, 113, 104 | 110 |
| All sources, by age, shorter queue | 123, 101, 114, 95, 100 | 107 |
| **All sources, most remaining bytes first, shorter queue** | 100, 84, 94, 87, 79 | **89** |

No change gains anything by itself. I had expected striping alone to, because no uplink idles then. But by age, the
oldest copies take half of their bytes from the busiest uplinks, although their other source could supply all. With
the most remaining bytes first, such a copy gets ahead and yields. All copies then end together, so no link becomes
free before that, and the third rebuild of a host started only after 75 s. It now moves to a host with one.

The order has a price: if the time does not suffice, all copies are late instead of the last few. It therefore
applies only to second copies before a deadline, and a copy whose time gets tight returns to the order by age.

Striping is only a prefetch. One more comparison of digests with a single source follows, and the promotion depends
on that alone, so the proof of the protocol is unchanged. It reads 4 KiB per 512 KiB extent once more on both
hosts; that cost was not measured on a disk of 100 GB.

Received blocks are now journaled while the next ones arrive. The simulated disk is instant, so the table does not
show that gain.

Not built: keeping the replica of a leaving host as a third source until its deadline, and using idle links of other
zones for third copies after one wave. The first adds a seventh of the uplink time in this scenario; the second
doubles the repair traffic of every wave.
