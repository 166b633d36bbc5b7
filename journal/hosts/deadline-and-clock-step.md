# A stored deadline follows the wall clock

**Found by** the independent check ([independent-check.md](../testing/independent-check.md), E). A host got a notice while its clock was 120 s ahead, was set back and restarted, and
accepted no VM. By the code, a step forward would drop a notice that still stands.

**Cause.** A running agent counts on the monotonic clock, but `host-state.json` held only wall times.

**Fix.** From cluster version 3 on, the file also has the kernel's boot ID and the wall time of the boot. If the next agent has the same ID, the difference of
the two boot times is the step, and it shifts the stored times by that. No clock spans a reboot, so the wall time then stands, and a cloud's notice is polled again.

**Test.** `TestRestoredDeadlineIgnoresStepOfWallClock`. The original case was not run again, because it needs a machine whose clock may be set.
