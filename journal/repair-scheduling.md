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
