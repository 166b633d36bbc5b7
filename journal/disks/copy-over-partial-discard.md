# A copy freed the content that a discard had replaced

**Found by** a model's review of the [undo log](undo-log.md), and confirmed by 1 of 2,000 seeds of a new randomized test. It was not shown on real processes.

**Symptom.** A discard of a part of an extent is in flight while the rebuild copies that extent. A takeover drops the discard, and the tail holder
[cannot restore](tail-holder-with-discarded-write.md) its blocks. It gives up its tail, and one more crash loses the disk.

**Cause.** Such a discard leaves the content in its slot, and the undo log only names that slot. The copy moved the extent to another slot and freed the old one, which a later write used again.

**Fix.** The last batch of the undo log that names a slot takes it over from the copy, and frees it with its acknowledgement.

**Cost.** 516 KiB per such extent until then. No format changes.

**Tests.** `TestTailSurvivesTakeoverAfterCopyOfPartlyDiscardedExtent`, and `TestTailSurvivesTakeoverDuringItsRebuild` with seed 826.
