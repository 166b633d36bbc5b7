# A resync requested every discarded extent

**Found by** an independent test of the disks (a model), on real processes. 6ef76d0 has the bug too.

**Symptom.** A holder of a 256 GiB disk with 2 MiB of data misses a second discard of the free space, as by `fstrim`. Its resync outlasted the other holders' notice of 30 s, and the disk was lost.

**Cause.** `PlanRebuild` took a discarded extent from the source's summary only if the local one had never been written. Each of the other 524,288 cost a request with 128 entries.
The [copy of a tail](tail-copy.md) never used the summary, and the [former image](../recovery/unfinished-tail-copy.md) got one frame and one check of the free space per extent.

**Fix.** Both copies take a discard from the summary unless a batch after the gap has written the extent. One that is written before the commit is copied as usual.
The former image stores extents without data as ranges, and checks the free space once per record.

**Cost.** One field in the former image.

**Tests.** `TestResyncTakesMissedDiscardFromSummary`, `TestTailCopyTakesMissedDiscardFromSummary`, `TestWriteDuringCopyOfDiscardLeavesExtentPending`.
