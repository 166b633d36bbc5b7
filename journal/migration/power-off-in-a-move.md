# A guest that powered off in a move and booted again

**Found by** an independent test of Linux guests (a model). A `poweroff` during a post-copy, or during a pre-copy with `migration=qemu`, was
reported as `postcopy_failure` or `guest_exit`, and the VM restarted.

## Cause

QEMU's exit fails the page installs or the stream before the driver has read why it exited, and the first error became the cause.

## Fix

Each operation on the memory of a guest that fails waits briefly for the guest's end and prefers its cause (`preferExitReason`), as the adoption
already did. It does not wait if the source is known to be lost. The stream's failure passes through the driver's own choice of a cause.

**Tests.** `TestGuestThatPowersOffDuringItsMigrationStaysStopped`, for both ways to move memory.

## The test raced with the post-copy

The first version let the guest poll its state and then power off. Beside its dirtier, an emulated guest needed 1.5 to 5 s for that, and the post-copy took 4.3 s.
On four shared cores the migration ended first in 2 of 18 runs; the VM then stopped correctly 0.4 and 0.6 s later. A request that hung across the move was a wrong guess.

Holding the post-copy until the end would not do, because no page install would then fail. The test holds it only while it stops the dirtier and types the command,
and slows the link, so the power-off takes about 1 s of a transfer of 30 s. The assertions are unchanged. Without `preferExitReason`, the agent's case failed in 5 of 6 runs.
