# Guest writes delayed checkpoints without a bound

**Found by** an independent test of the disks (a model), as the same mistake as in [the link for urgent copies](link-for-urgent-copies.md), and shown on real processes by another.

**How it showed.** A guest wrote 240 MiB in two minutes on links of 40 Mbit/s, and the store received 4 to 12 MiB of it. The guest became idle, its hosts got a notice of 30 s, and the disk was lost.

**Cause.** An object store lifts the copy limit, because only the writes after the checkpoint must cross a link during a notice. But an upload took its priority from the size of the backlog at its start, so it usually got 1% of its uplink
beside busy guests, and at most 25%. And writes could arrive at the whole rate of the downlink. The backlog then grew to the size of the disks. `evac status` listed such a disk, and `--check` passed.

**Fix.** Once the backlog of an uploader needs over an eighth of the expected notice, it reserves 60% of its link in both directions. Uploads then outrun the writes that can arrive, and omit compaction. The priority follows the current backlog.
If the store itself is too slow, the backlog still grows, and a disk that could then not leave in time is the problem `disk_at_risk`.

**Rejected.** A reservation that grows with the backlog: the first checkpoints after a store is set would hold all guests at 5% for as long as they take. Failing uploads reserve nothing, because slower guests would not help them.

**Cost.** While an uploader is that far behind, as during a large import, its guests and the writes to its replicas get 40% of the link.

**Tests.** `TestGuestsYieldToUploadsThatNeedMuchOfANotice`, `TestCheckpointsKeepUpWithBusyGuest`.
