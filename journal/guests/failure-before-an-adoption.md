# A dead guest that stayed running after an adoption

**Found by** an independent test of Linux guests (a model). A watchdog had expired, or a kernel without pvpanic had panicked, just before the agent
was killed. The next agent never restarted the VM.

## Cause

QEMU sends the watchdog's event once, and the console's history was only in the agent's memory.

## Fix

An adoption reads the chipset's status register, which keeps the expiry. That also covers an event that the old agent read and had no time to store,
and guests that an older release started. The console's last 512 bytes are in a memory file that the keeper holds.

**Cost.** One descriptor per QEMU guest, and one small write for each read of its console.

**Tests.** `TestFailureThatPrecedesAnAgentRestartIsDetected`.
