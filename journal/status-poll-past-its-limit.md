# A slow status call skipped a test's limit

**Found by** a full run of the simulation's tests (a model). The case "all connections" of `TestFaultOfMostHostsIsReportedAndMovesNothing` then failed in 6 of 755 runs: no `peers_unreachable` after 10 s.

**Cause.** The test was wrong. In 291 traced runs the host had the condition at the same tick, about 7.2 s after the fault. Without TCP, a status call takes 2 to 6 s, and reports the state at its start.
In the failed run, a call began 6.2 s after the fault and returned after 10.2 s, so the poll ended without a call that began after the detection. A late detection was a wrong guess.

**Fix.** That case starts a call exactly at the limit, which is unchanged. The poll accepted any call that began by then, or up to 0.2 s later. 509 of 509 runs pass.
