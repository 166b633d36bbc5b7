# Tests whose results depend only on the code

## Problem

CI failed twice in a row, each time in one simulated test that had passed elsewhere at the same commit. The 530 scripted simulations ran on a virtual clock, but drew new identifiers and a new
order of goroutines in every run. If each fails once in 2,000 runs, a quarter of all runs of the suite fail. Such a failure could not be repeated either. `make test` also took 37 minutes on 32 cores.

## Options

| Option | Verdict |
|---|---|
| Repeat a failed test | Rejected. The [last failure](lost-snapshot-object.md) was a bug of the product. |
| Fix each test when it fails | Necessary, but each finding costs a run of CI. |
| Run all of them on the [replayable runtime](simulation-replay.md), one process per test | Chosen. One number, the schedule, seeds the runtime. CI uses 0, and other numbers search for rare failures. |

The cost: a simulation never runs on two threads, and a rare failure still appears at some commit, because any change of the binary reorders the goroutines. It then appears in every run of that commit.

## What was needed

| Obstacle | Remedy |
|---|---|
| Long tests need the garbage collector, whose pacer follows real time | A collection stops the world, sweeps at once, and starts at twice the last live heap plus 256 MiB. The scavenger never wakes. |
| `cryptotest.SetGlobalRandom` refuses parallel tests | `crypto/rand` draws from the runtime's generator. |
| Unit tests have no log to compare | The binary prints the next random number at its end. Every lock draws one, so two runs that differ almost always show it. |

The same runtime works under the race detector. It was tried on 857 tests of the packages that use `testing/synctest`. Four that resolve page faults hung, since
they need a second thread, and one failed to configure its network namespace, which needs a locked thread. Packages with such tests, or with sockets, keep the standard runtime; the Makefile lists the others.

One comparison of the suite differed in nearly every log. The runner had lost an empty argument between the two runs, which moved heap addresses. The runner's arguments are thus part of the code that a result depends on.

## Stages

| Change | Reason |
|---|---|
| Race tests on the replayable runtime run beside lint, simulations and models | They took most of the unit tests' CPU time, about 23 core-minutes, and load cannot change their results. |
| That stage also compiles the later stages, and installs QEMU and its guest | Those steps ran on a nearly idle machine. |
| The searches with spin get a sixth of the memory instead of 4,000 MiB, and the model packages run together | The limit admitted four to six complete searches at a time on 32 cores. |
| The source checks in `test/` run once, without the race detector | They ran twice. |
| The upgrade, promise and dashboard tests run beside `test/cluster`, on a third of the CPUs | They took 4 minutes with at most three clusters. |
| The QEMU and operations tests keep the whole machine | Fewer cores per emulated guest would save about a minute, and make timeouts likelier. |

The gain of each change by itself was not measured.

## Results

| Check | Result |
|---|---|
| Two checkouts at different paths | Build the same binary |
| 120 scripted simulations, twice, from two paths, at load averages of 130 to 200 | Equal log digests |
| 68 race tests of four packages, twice | Equal final random numbers |
| All 530 scripted simulations at schedule 0 | 12 core-minutes; the longest takes 50 s |
| About 1,150 runs of scripted simulations at other schedules | No failure |
| The dashboard, promise and upgrade tests on 6 cores | Passed in 99, 69 and 130 s |

`TestSlowHostGetsNoNewWorkAndItsVMsLeaveLive/lossy` depended on its schedule. It passed 44 of 44 schedules at one commit, and failed twice at earlier ones:
once without `host_slow` after 10 s of 30% packet loss, and once with a move that took over 3 minutes. [Slow hosts](../hosts/slow-hosts.md#random-loss-that-looked-like-a-policer) has the causes.
