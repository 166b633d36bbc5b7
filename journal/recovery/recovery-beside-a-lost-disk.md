# A repeated recovery that succeeded beside a lost disk

**Found by** an independent test of the commands (a model), as a lead. `evac recover` reported a lost disk. Its repetition exited with 0, although nothing had changed.

**Cause.** The recovery read the disk's record once, and then waited for the VM's blocked start. The disk was recorded as lost during that wait, the VM lost its owner,
and that counted as a VM that needs no recovery.

**Fix.** It reads the disk's record after each read of the VM's.

**Test.** `TestRepeatedRecoveryStillReportsALostDisk`.
