# A copied tail that could not leave its host

**Found by** an independent test of the disks (a model), on real processes. A member had [copied the tail](tail-copy.md), its first holder had ended, and the disk was reported lost.
That member then got a notice. No other host joined, and eight acknowledged blocks were lost.

**Cause.** The leader added members to a lost disk only while a recorded tail holder was alive. The record does not show who has copied a tail.

**Fix.** Any live rebuilding member suffices. A former copy is still overwritten only if a current tail completes it.

**Cost.** A lost disk whose rebuilding member has no usable tail can reserve space on further hosts.

**Test.** `TestCopiedTailLeavesItsHostAfterDiskIsReportedLost`.
