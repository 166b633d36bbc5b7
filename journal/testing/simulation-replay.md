# A seed that replays

## Problem

A seed fixed the faults and latencies, but not the identifiers or the order of goroutines. Seed 4043341 failed in 10 of 24 repeats, and
3046133 in none of 24, so that one was never traced. Any run of `make test` could also meet a rare failure that nobody could repeat.

## Options

| Option | Verdict |
|---|---|
| A scheduler in the harness, with every goroutine start, lock and channel behind an interface | Not built. It would reach into Pebble, `crypto/tls` and `net/http`. |
| WebAssembly, which has one thread and no preemption | Not built. The agent imports Linux system calls, and map order would still be random. |
| A few edits of the Go runtime, as an overlay of one build | Chosen. The product is unchanged, and the script stops if a Go release no longer has the edited text. |

## What differed between runs

Each was found by comparing the logs of two runs, and the last ones by printing every goroutine switch with the count of random draws.

| Source | Remedy |
|---|---|
| Identifiers and TLS | At first `cryptotest.SetGlobalRandom`, which a parallel test cannot call; now the runtime's generator |
| Map order, `select`, equal timers, `math/rand` | One seeded generator for all threads |
| Preemption, mutex starvation, garbage collection | No monitor thread, a constant clock for mutexes, and at first `GOGC=off`, with 1 GB per seed. [Collections now repeat too](replay-in-ci.md). |
| The phase of memory scans, which comes from the process ID | A constant ID |
| Maps with pointer keys, whose order follows heap addresses | Addresses depend on every earlier allocation: the caches of type switches, new threads, the environment and the arguments are all fixed. |
| The checkout's directory, whose paths in the binary shift its addresses. Only 9 of 20 seeds had equal logs in two checkouts, so CI in effect drew new seeds | `-trimpath`. Two checkouts now build the same bytes. |

One thread without preemption would never interleave two goroutines between their locks, so every `Mutex.Lock` yields with a
probability of 1/32. That finds no data race; the race detector's runs and the tests on several threads remain.

## Result

32 of 32 seeds had identical logs in two runs with different directories and environments, and `make test` repeats 16. A seed takes
3.3 CPU seconds. Any change of the machine type or of the code, even a log line, may change the order of later goroutines, so a failure is read from its
log and then pinned by a scripted test.
