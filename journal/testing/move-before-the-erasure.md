# A VM left before its host was erased

**Found by** repeated runs of every unit test (a model). `TestLateRepeatedOrBrokenNoticeLosesNoWrite` failed in 2 of 1,570 runs with three boots instead of four.

**Cause.** The test was wrong. It erases a host 60 ms after its notice, and expects a restart. In the traced run a standby copy let the VM migrate in 45 ms.

**Fix.** The test keeps its exact count without standby copies, where a move takes about 110 ms. A second test runs the same faults with them, and accepts that move. They passed 371 and 358 runs.

The same search ran each of 1,727 tests up to 61 times, 58,658 runs in all, without the race detector. It found one [other](../disks/discard-beyond-undo-log.md) such test. 85 slow tests ran only once or twice.
