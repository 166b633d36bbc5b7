# Commands waited for a VM that had been deleted

**Found by** an independent test of the clients (a model). `vm restart` went on for a minute plus the probe's start timeout, and then said that the VM was running.

## Cause

The loops that wait for a boot ignored every error of `GetVM`, so that an outage would not end them, and kept the last state.

## Fix

They share one poll, which ends with status 3 if the name is gone or belongs to another VM.

**Test.** `TestRestartEndsWhenItsVMIsDeleted`.
