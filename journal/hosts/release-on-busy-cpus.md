# A test waited too briefly for a release on busy CPUs

**Found by** repeated runs of the cluster tests (a model). At a load average near 190, `TestCommandLineLifeCycle` waited two minutes for `host_released` in vain. It did the same on two cores beside busy loops.

**Cause.** The test was wrong. Hosts that are [short of CPU time](../performance/cpu-shortage.md) replace a leaving host's replicas after 25 to 40% of its notice. The test's notice of 10 minutes made that 150 to 240 s.

**Fix.** The notice is 3 minutes, so the replacement begins within 72 s. The assertions and the timeout are unchanged, and the timeout still ends before the notice does.
Four runs on those two cores passed in 7 to 76 s. Every other cluster test that waits for a release has a notice of 2 minutes, and waits at least 60 s.
