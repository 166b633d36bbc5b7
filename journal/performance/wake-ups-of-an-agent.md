# The CPU time of an agent in a wave

## Problem

`slow-wave` has 120 agents on 32 cores. On an idle machine, 6e53f849 no longer collapsed, but the agents took 19.7 cores in the warm-up and 21.6 in the wave. The median pause was 221 ms and its p99 980 ms.
The same scenario with 36 hosts had a p99 of 44 ms. So the pauses came from the shared CPUs.

`perf record -a -g` and a temporary build that counted every call, frame and datagram showed these shares of the machine:

| Phase | Cause | Share | Events per agent and second |
|---|---|---|---|
| Warm-up | First fills of standby copies, in quanta of 5.8 kB. Each has a timer, a credit frame and three wake-ups. | 23%, and most of the 14% that the Go scheduler took | 490 data frames and 450 credit frames, in each direction |
| Repair after the notices | Raft | 14%, and half of the transport's 21% | Heartbeats and their answers were 44 to 66% of the messages |
| The same | Decoding of local records, which every reconciler step and status call repeated | 3.6% | 140 steps that watch a VM |

No function had more than 1.5% by itself. An event costs 100 to 300 us here, because 2,000 processes leave no cache warm.

## Changes

| Change | Its own effect | Cost | Test |
|---|---|---|---|
| A quantum lasts at least half of the stall allowance, so up to 4 ms instead of 1.5. | A full link takes 256 to 310 frames per second instead of 490. The streams' share fell from 23 to 17%. | On a host whose timers are 2 ms late, a guest's packet can wait 2.5 ms longer. Links above 1.4 Gbit/s are unaffected. | `TestLateTimersEnlargeTheQuantum` |
| A leader omits a periodic heartbeat to a member that has answered, and that got a message within 250 ms. | One proposal in an idle group of five takes 24 messages instead of 32. With 36 hosts, the heartbeats of an idle fleet fell from 12.7 to 7.4 per agent and second. | A lost append is noticed after up to 300 ms instead of 100. A follower's election timeout has a margin of 700 ms instead of 900. | `TestSingleProposalCausesNoPeriodicHeartbeat` |
| `GetLocal` decodes a record once per change, and returns clones. | 4.5 us instead of 10.2 in `BenchmarkLocalRecord`; medians of three on a busy machine | One decoded record per replica | `TestCloneSharesNothingWithItsOriginal` |

With all three, the 36 agents took 4.5 cores late in the warm-up instead of 7.1, and 6.2 in the wave instead of 7.7. That is one run each beside other work, and the first fills had ended earlier in the second.

## What failed

- **A clone that visited every field** took 6 us against 8 for decoding. A VM's record has many nested fields, so the clone now visits only those that can hold a reference. What remains is the allocation of 1.2 kB.
  Returning the cached record itself would save that, but 45 callers would then share its slices and maps.
- **Fewer processors.** In one run, a third of the agents each had 1, 2 and 4 processors:

  | `GOMAXPROCS` | Cores per agent | Context switches per second |
  |---|---|---|
  | 4 | 0.130 | 2,492 |
  | 2 | 0.122 | 2,097 |
  | 1 | 0.103 | 1,143 |

  I had expected a factor of two from one processor, which wakes no second thread. A fifth is too little: one scan or compression would then delay every guest's packets, also on a host with idle cores.

## What remains

An agent receives 170 heartbeats a second from 85 peers, and 150 probes and replies of the link estimator while any bulk transfer runs. They take about 7% of the machine, the drill's own polls 5%, and the guests 8%.

## The runs of `slow-wave`

**No run has passed.** The first six alternated on a machine that ran nothing else. The last four were on another one, which lost CPU time to its hypervisor in three of them. Their builds move VMs in the same way.
Tests of the CLI also ran beside the setup and warm-up of seed 32.

| Build | Seed | Stolen CPU time | Live | Pause p50 and p99, ms | Violations | Until all VMs had moved, s | Worst write of a stationary VM, s |
|---|---|---|---|---|---|---|---|
| cee779b5 | 31 | 1% | 1.0 | 250, 1,205 | 11 | 86 | 19 |
| 7ba2378d | 31 | 0% | 0.979 | 127, 358 | 0 | 83 | 60 |
| cee779b5 | 32 | 0% | 1.0 | 149, 374 | 0 | 104 | 15 |
| 7ba2378d | 32 | 0% | 0.994 | 87, 263 | 0 | 69 | 55 |
| cee779b5 | 33 | 0% | 1.0 | 726, 2,300 | 21 | 76 | 18 |
| 7ba2378d | 33 | 0% | 0.989 | 82, 204 | 0 | 80 | 47 |
| 66181c85 | 31 | 0% | 1.0 | 56, 200.3 | 0 | 57 | 38 |
| 66181c85 | 32 | 22% | 0.848 | 158, 431 | 0 | Never | 81 |
| 66181c85 | 33 | 13% | 0.967 | 801, 3,577 | 25 | Never | 72 |
| 1601fbb9 | 33 | 6% | 1.0 | 237, 842 | 0 | 92 | 62 |

The violations that I read were cutovers without a probe, and one memory that was not verified. The machine has no idle time in the wave, so whatever the hypervisor takes is missing.
Seed 33 was better with less stolen time. But **the last three runs have no counterpart on an older build,** so they do not exclude that a change since 7ba2378d made them worse.

- **The pauses fell, but the live fraction and the worst write are worse than on cee779b5.** On 7ba2378d the VMs that did not stay live were on slow revoked hosts, and none restarted. They were probably suspended early,
  which a [later rule](../migration/waves-in-a-full-fleet.md) prevents. The worst write was already 88 s on 6e53f849. It was not traced.
- **The last host waits for its own CPU.** The median host needs 7 to 8 s. The last ones are those that the scenario both revokes and limits to a fifth of the time.
  With 24 hosts, where the machine has idle cores, three such hosts needed 39 to 60 s, and the drill passed.
- **Such a host can get its notice late.** With seed 32, the drill's `RevokeHost` took effect on two of them after 48 and 77 s, and they lost 29 of their 36 VMs. One agent then received
  520 Raft heartbeats a second, against 4 in the warm-up. Where the call waited is not known. This is open.
