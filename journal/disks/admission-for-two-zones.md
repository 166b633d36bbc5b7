# Notices in two zones and one crash lost admitted disks

**Found by** a review of the journal (a model), and shown on real processes by an independent test of the disks (a model).

**How it showed.** Nine hosts held eight disks of 75% of the copy limit each, and `evac status --check` passed. Two zones got a notice of 120 s, and a host of the third crashed 2 s after the deadline. Three disks were lost.

**Cause.** Admission projected only first copies. `evac status` [counted](disks-that-share-hosts.md#waves-in-two-zones) the disks without time for a second one, but neither refused them nor failed its check.

## Fix

Admission and the problem `disk_at_risk` now both call `FindDisksShortOfSecondCopy`. It covers any one or two zones, so also waves that are larger than the hosts of one disk. One on-demand replica
no longer exempts a disk, since its crash loses the disk like any other.

The projection was too optimistic to admit by. It divided the bytes by the sum of the staying links, and so accepted four such disks for three receivers.

- A copy cannot be split among receivers. Unless each has a link of its own, it is now assumed to begin when the others have filled all links evenly.
- The host that has a disk cannot receive it. Three disks on three hosts fit only if each moves to the next host; if two swap, the third waits.

The fleet above now admits two disks. A creation reads the used disks from the catalog. The lowest agent orders concurrent admissions, as the lowest host of a disk already did.

## Cost

Without a store, the disks of a fleet must together fit through the links of one zone in one notice, which is about one copy limit per host of a zone. Ten hosts per zone at 10 Gbit/s and 120 s admit
about 1 TiB. A creation in such a cluster [needs a listing](../performance/status-and-admission-at-full-size.md#admission) of the catalog, and waits up to 3 s for a shard that does not answer. With a store or `--accept-disk-risk` nothing changes.

**What remains.** If no staying host can receive a disk, as in a cluster of three, the projection assumes that replacements arrive at the notice. A fourth host can thus turn an admitted fleet into a
problem. Such a cluster may also have twice the copy limit on its three hosts, which is enough for one copy beside a crash, but for two copies only up to 1.5 times the limit.

**Tests.** `TestDiskWithoutTimeForASecondCopyIsRefusedOrReported`, `TestOneOnDemandCopyExemptsNoDiskFromItsSecondCopy`, `TestWavesInTwoZonesCanOutrunSecondCopies`.
