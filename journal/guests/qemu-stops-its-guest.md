# QEMU stopped guests that then waited for their turns

**Found by** an independent test of Linux guests (a model). With `migration=qemu`, the four members of an anti-affinity group froze together for
up to 1 s, while evac reported pauses of 20 ms.

## Cause

QEMU ended the pre-copy by stopping the guest. The agent then waited for the VM's turn and for the group's leader as if the guest still ran.

## Fix

Only the source gets the capability `switchover-ack`. QEMU then waits for a message that the target never sends, and keeps making passes. The agent
decides from the progress, which it polls every 10 ms, takes its turn, and pauses the guest itself. The reproduction's pauses were 12 to 22 ms.

That QEMU 10 still finishes once the guest is stopped or a post-copy is requested is checked by the test. If a later QEMU stops a guest by itself again, the
sender notices that as before.

**Cost.** A converged guest keeps sending its dirty pages while it waits for its turn.

**Tests.** `TestStreamCanBeAbortedAtEveryStep` requires that the guest's shell answers after more than ten passes. It used to wait for QEMU's stop.
