# An attached console fell silent after an agent restart

**Found by** an independent test of the clients (a model). The session stayed attached and showed nothing, while a new one worked.

## Cause

The adopting agent counted the output from zero under the same boot ID, so a reader's offset lay beyond the end.

## Fix

An adopted console starts at the current time in nanoseconds, which exceeds every earlier offset. Treating an offset beyond the end as zero was rejected:
it drops output once the new log has passed that offset. Storing the offset would have changed a file that the released agent reads.

**Test.** `TestReaderContinuesAfterAdoption`.
