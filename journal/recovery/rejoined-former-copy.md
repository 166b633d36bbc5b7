# A recovery that served a former copy unasked

**Found by** simulation seed 13800005. A removed replica had been prepared for a resync when every other host crashed. During `evac recover`, the leader added it
to the set again, and the recovery completed it from its own blocks. The guest read old values, and the returning holders were overwritten.

**Cause.** A forced merge trusted any member without a gap. A copy that has received nothing since its removal has none.

**Fix.** Such a member counts only if it holds a tail or has joined the chain. Otherwise it is a former copy, which only `--accept-data-loss` adopts.

**Cost.** A member that was current without having recorded that needs the option too.

**Test.** `TestForcedRecoveryTreatsMemberWithoutBatchAsFormerCopy`. `TestResyncWithoutGapCompletesWithoutSource` expected the recovery without the option, and now requires it.
