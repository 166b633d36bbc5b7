# A release waits on busy CPUs

## A test that waited too briefly

**Found by** repeated runs of the cluster tests (a model). At a load average near 190, `TestCommandLineLifeCycle` waited two minutes for `host_released` in vain. It did the same on two cores beside busy loops.

**Cause.** The test was wrong. Hosts that are [short of CPU time](../performance/cpu-shortage.md) replace a leaving host's replicas after 25 to 40% of its notice. The test's notice of 10 minutes made that 150 to 240 s.

**Fix.** The notice is 3 minutes, so the replacement begins within 72 s. The assertions and the timeout are unchanged, and the timeout still ends before the notice does.
Four runs on those two cores passed in 7 to 76 s. Every other cluster test that waits for a release has a notice of 2 minutes, and waits at least 60 s.

## What the wait buys and costs

A drill of 16 hosts with notices of 120 s released its hosts after 47 s, although the links needed 9 s. The first disk replicas left after about 30 s. That matches this rule, which spreads
the replacements between 25% and 40% of the notice, or 30 to 48 s. It applies while any watched host evacuates, or while the host of the disk's leader has less than a quarter of its CPU time idle.
Idle links do not end it. Which of the two held in that drill was not traced.

| | |
|---|---|
| It buys | Shorter pauses. Without it, [38 disks](../performance/version-2-runs.md) got a new replica within 0.4 s of a notice, and the commit p99 was 415 ms. When it ended with the last migration, disk writes [stalled for 1.2 s](../performance/cpu-shortage.md) on busy hosts. |
| It costs | A later release, and up to 40% of the notice for which a disk has only two replicas on staying hosts. |
| It exempts | A disk that needs more than 1 s of the link, or has any second problem, such as another notice or a suspect holder. |

The rule is unchanged. A shorter wait would save seconds of a host that is about to end, and no measurement shows that the pauses would stay as they are.
