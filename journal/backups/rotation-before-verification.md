# A schedule deleted a verified snapshot for an unverified one

**Found by** a review of the journal (a model).

**How it showed.** In a simulation with `--snapshot-keep 1` and failing reads, the only verified snapshot was gone as soon as the next was pinned.

**Cause.** The rotation counted names. A scheduled snapshot also counted as verified by reads of the last 24 hours, so it could be listed as verified over an object that was damaged when it was taken.

**Fix.** A snapshot expires once `keep` later ones are verified. At the limit of pins, a damaged or unverified one goes first. An earlier read counts for one second per MiB of the snapshot, so a small disk or a rare
schedule reads everything again. The oldest snapshot is verified first, because the latest never finishes if the schedule is faster than the download.

Reading everything for each snapshot was rejected: a disk of 100 GiB with a schedule of minutes would be downloaded without a pause. For such a disk, damage within the window is found only by a later snapshot or the scrub,
like damage just after a verification.

**Cost.** Up to 1 MiB/s of background downloads per VM with a schedule. While reads fail, snapshots accumulate up to 512.

**Tests.** `TestScheduleKeepsAVerifiedSnapshotUntilALaterOneIsVerified`, `TestScheduleDeletesAVerifiedSnapshotLast`, `TestOnlyAScheduledSnapshotReliesOnEarlierReads`.
