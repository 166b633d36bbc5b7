# One failed start kept a VM from its standby holder

**Found by** an independent test of Linux guests (a model). QEMU was killed once while it started on the holder. For 10 minutes, a short notice then sent the VM to
another host, which needed all its pages, and it restarted.

## Cause

The [fix for a VM that no target starts](../guests/start-failure-of-one-vm.md) let the holder refuse every VM that it had failed to start. That overruled the source, which gives a holder a second try.

## Fix

The holder refuses only an unusable driver. The source counts a VM's failed starts with the other failures of that target, and avoids a holder after the second.

**Cost.** A holder that can never start the VM gets two attempts.

**Test.** `TestHolderIsTriedAgainAfterOneFailedStart`.
