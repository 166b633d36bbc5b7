# A VM that was started during its shutdown stayed stopped

## How it showed

An independent test of Linux guests (a model) interrupted `vm stop` and ran `vm start`, which exited with 0. If the guest then moved,
its agent restarted, or it needed more than 25 s, its power-off stopped the VM.

## Cause

That the power button had been pressed was known only to one instance, and only until the canceled timeout.

## Fix

A start that finds a booted guest under `IntentStopped` stores `CanceledStopEnd` in the VM's record. A power-off of that guest before
then is a restart, with the pending resources. The bound is the longest shutdown timeout, one hour.

## Test

`TestPowerOffAfterCanceledStopRestartsVM` in vmrecord, and `TestStopCancelsRestartAndStartRecordsTheCanceledStop` in the simulation.

## Cost

It needs cluster version 3. A guest that ignored the button and is powered off from inside within that hour boots once more.

## Rejected

- Turning the start into a restart needs no new field, but kills a guest that ignores the button. A start is how an operator takes back a mistaken stop.
- `ExpectShutdown` exists in version 2, but reports the restart as `missed_deadline`.
