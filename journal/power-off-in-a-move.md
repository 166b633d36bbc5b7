# A guest that powered off in a move and booted again

**Found by** an independent test of Linux guests (a model). A `poweroff` during a post-copy, or during a pre-copy with `migration=qemu`, was
reported as `postcopy_failure` or `guest_exit`, and the VM restarted.

## Cause

QEMU's exit fails the page installs or the stream before the driver has read why it exited, and the first error became the cause.

## Fix

Each operation on the memory of a guest that fails waits briefly for the guest's end and prefers its cause (`preferExitReason`), as the adoption
already did. It does not wait if the source is known to be lost. The stream's failure passes through the driver's own choice of a cause.

**Tests.** `TestGuestThatPowersOffDuringItsMigrationStaysStopped`, for both ways to move memory.
