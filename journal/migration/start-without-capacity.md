# Exit statuses for a VM that fits on no host

**Found by** a model, as a lead that a test then showed. `evac cluster restore` exited with 0 although a VM stayed pending. `evac vm start` and `evac vm restart`
exited with 1 instead of 5, the second after a minute.

**Cause.** The restore only set the intent to run. The other two did not look at the reason of the wait.

**Fix.** After its last copy, the restore waits up to a minute for the VMs that should run. Each that does not keeps its result, gets an error, and fails the command.
One function gives all three commands their status.

**Cost.** The restore ends after the last boot.

**Test.** `TestCommandsReportAVMThatFitsOnNoHost`.
