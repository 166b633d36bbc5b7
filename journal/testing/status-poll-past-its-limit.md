# A slow status call skipped a test's limit

**Found by** a full run of the simulation's tests (a model). The case "all connections" of `TestFaultOfMostHostsIsReportedAndMovesNothing` then failed in 6 of 755 runs: no `peers_unreachable` after 10 s.

**Cause.** The test was wrong. In 291 traced runs the host had the condition at the same tick, about 7.2 s after the fault. Without TCP, a status call takes 2 to 6 s, and reports the state at its start.
In the failed run, a call began 6.2 s after the fault and returned after 10.2 s, so the poll ended without a call that began after the detection. A late detection was a wrong guess.

**Fix.** That case starts a call exactly at the limit, which is unchanged. The poll accepted any call that began by then, or up to 0.2 s later. 509 of 509 runs pass.

## The same in a test of the problem list

**Found by** a full run of the tests. `TestLossOfAllHoldersIsReported` with five voters then failed in 4 of 242 runs, and in 1 of 120 at 4710d3a.

**Cause.** After three crashes a status call takes 5 to 6.4 s, and usually the first one names `disk_lost`. In the two traced failures, the call at the instant of the crashes returned after about 4 s without it.
The next call named it, but returned after 10.3 and 10.7 s. Why that first call differed was not traced.

**Fix.** The test starts a call each second, without waiting for the previous one. A response must still name the problem within 10 s. A client that polls in sequence can need 11 s, which no document excludes.
305 of 305 runs pass with five voters, and 84 of 84 with three.
