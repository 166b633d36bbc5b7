# A displacement and one crash lost a disk

**Found by** a review of the journal (a model), and shown on real processes by an independent test of the disks (a model).

## How it showed

Six hosts had space for one disk each, and held two disks. `evac status --check` passed. The hosts of the first disk were revoked, and it got two copies on two new hosts. The hosts of the
second followed, and its only copy displaced one of those. One crash then lost the first disk.

## Cause

Admission checked that the links could carry a disk away, but not that any host had space for it.

## Options

| Option | Verdict |
|---|---|
| Never displace a second copy | Rejected. The second disk is then lost for certain, without a crash. |
| Reserve the space on named hosts | Rejected. A reservation per disk would hold five copies of space for three. |
| Refuse a disk, and report one, whose hosts could not be revoked without such a displacement | Built, as `diskrisk.AssessSpace`. |

Counting free space alone would refuse most disks of a full fleet, in which third copies yield. Counting every third copy admits the case above, because each of three replicas calls itself the
third. So such a copy counts as a third of its size, which for the sum is exactly "the other hosts hold two copies of everything". A second condition counts whole copies, for large disks.

A cluster of three has no other host, and so nothing to displace. Hosts that are smaller than the disk count as absent for the same reason.

Admission checks only the new disk, from a sample of hosts. The status checks all of them, so it also reports a large disk whose space later, smaller ones have taken.

## What remains

A wave beyond the hosts of one disk can still leave fewer slots than two per disk. No rule can prevent that. The status then reports the disks as soon as the first hosts are leaving.

## Cost

Without an object store, four, five and six equal hosts can be filled to 75%, 60% and 75%, where it was 85%. An admission makes about seven more calls.

**Tests.** `TestDiskWithoutSpaceForTwoCopiesElsewhereIsRefusedOrReported` and `TestStayingHostsNeedSpaceForTwoCopies`.
