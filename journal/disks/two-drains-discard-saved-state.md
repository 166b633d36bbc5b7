# Two drains discarded a saved state

**Found by** an independent test of saving copies (a model), on real processes.

## How it showed

Two of a disk's three hosts were drained without a deadline. Its successor fitted only in the space of a saved state, and the suspended VM lost its memory.

## Cause

A rank counts only the staying replicas, so the successor was a second copy, and every second copy displaced saved states. `Demand.TimeToDeadline` could not tell a drain from a notice, because it
is that of the longest-lived replica.

## Fix

The leader sets the new field `Demand.IsCrashSafe` if two complete replicas are on hosts without a deadline. Such a demand displaces no saved state, so the drain waits for other space.

Saved states still count as standby files in a host's occupancy. A copy that may displace one thus does so before it displaces a third copy.

**Test.** `TestOnlyADiskWithoutTwoLastingReplicasDisplacesASavedState`, `TestCopyOfACrashSafeDiskDemandsNoSavedState`, and `test/bugs/fixed/two-drains-discard-saved-state.sh`.
