# A streamed guest that seemed full after one move

**Found by** an independent test of Linux guests (a model). After one move with `migration=qemu`, the plan for two guests grew from 368 MiB to
2.09 GiB. One was warned of a restart and shut down, with 119 s left of a notice that both needed 28 s of.

## Cause

The target counts the pages that have storage. QEMU's load gives storage to zero pages too.

## Fix

The supervisor samples 1,024 populated pages at the arrival and at each audit, and subtracts the share that is zero. Punching those pages out would
race with a guest that already runs.

The first version of the test passed without the fix: it asked for the plan before the target had counted its pages.

**Cost.** 4 MiB of reads per audit, for such guests only.

**Tests.** `TestStreamedGuestIsNoLargerAfterItsMigration`.
