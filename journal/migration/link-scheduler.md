# Link scheduler: egress tokens, receiver credit and a delay-based rate estimate

## Problem

A host's link is one FIFO per direction, between 3 MB/s and 3.1 GB/s. Bulk streams must fill it
without delaying Raft and page faults, also when several senders converge on one host, and the rate
can change tenfold without notice.

## Options

| Option | Assessment |
|---|---|
| Priority classes in the host's qdisc | Needs privileges and has no effect on a queue in the network, such as the ingress queue. |
| `SO_MAX_PACING_RATE` | Per socket, so it is neither work-conserving nor ordered by priority. |
| Egress token bucket only | Does nothing about fan-in or about priority at the receiver. |
| Egress bucket and receiver-granted credit | Chosen. An idle sender merely holds its window, so no demand has to be announced. |

One bucket implementation serves both directions. Credit also bounds the queue to the sum of the
windows (8 ms each at the estimated rate) until the estimate has followed a collapse.

Queue order alone is not strict priority: a writer has no pending request while it encrypts, and the
next class would take every second quantum. A lower priority must therefore leave 4 to 8 ms of tokens
in the bucket while a higher one is active. That reserve and late timers make the worst burst longer
than the 1.5 ms quantum.

`TCP_INFO` describes one path, so it cannot tell a slow peer from a slow link. The estimator instead
sends 80 UDP probes a second, round-robin to all known peers, only while bulk traffic flows. A local
queue delays all of them. Kernel receive timestamps remove the scheduling delay of both processes.

## Measurements

`go test ./internal/network/transport -run '^$' -bench Link -benchtime 1x`, as root. Six namespaces on a bridge
in one process, HTB in both directions, MTU 1500, BBR, Linux 7.3, a shared 32-core machine. Six migration
streams and two repair streams to or from four peers; an empty call to a fifth peer every 2 ms. One run
of 2 s each.

| Link (Mbit/s) | Shape | Migration (Mbit/s) | Repair (Mbit/s) | Call p50 / p99 (ms) |
|---|---|---|---|---|
| 100, unpaced | fan-out | 88.4 | 7.3 | 14.1 / 16.8 |
| 100, unpaced | fan-in | 41.6 | 53.8 | 151 / 191 |
| 100 | fan-out | 91.1 | 0.6 | 0.36 / 1.8 |
| 100 | fan-in | 91.3 | 0.6 | 0.71 / 1.7 |
| 24 | fan-out | 21.3 | 0.3 | 0.47 / 2.2 |
| 24 | fan-in | 21.4 | 0.3 | 0.44 / 2.2 |
| 25,000 | fan-out | 23,183 | 3.4 | 0.25 / 1.3 |
| 25,000 | fan-in | 23,170 | 0.6 | 0.21 / 1.3 |

Pacing costs 4% of the goodput. Collapse from 200 to 20 Mbit/s and back with eight streams, range of
two fan-out and two fan-in runs:

| Period | Goodput (Mbit/s) | Call p50 (ms) | Call p99 (ms) |
|---|---|---|---|
| Collapse, second 1 | 18.8-18.9 | 55-116 | 294-368 |
| Second 2 | 13.1-17.8 | 0.3-0.7 | 10-58 |
| Seconds 3-4 | 17.5-18.5 | 0.3-0.6 | 13-26 |
| Recovery, second 1 | 20-99 | 0.3 | 0.6-2.1 |
| Second 2 | 130-185 | 0.3-0.8 | 1.8-5.4 |
| Seconds 3-4 | 184 | 0.3-0.9 | 1.8-4.1 |

When the only receiver's link collapsed, the sender's estimate stayed at 200 Mbit/s and its p99 at 0.8 ms.

## Wrong guesses

The first estimator set the rate to the measured throughput and paused for at most 100 ms. A sender
also counts the bytes that fill the queue, so the estimate was 10% too high and calls took over 200 ms
for two seconds. The pause now equals the measured queue delay. A margin of 8% with a holdoff of 500 ms
then lost too much goodput (16.3 Mbit/s in seconds 3-4 of fan-in); they are now 4% and 300 ms.

## Limits

- The configured rate is a ceiling, and one estimate covers both directions.
- Below the ceiling the estimate oscillates by about 15%, and the first decrease can undershoot by 30%.
- With a single peer, its slow link is taken for the local one.
- The wire size assumes IPv4 and an MTU of 1500, which wastes up to 4% of a link with jumbo frames.

## A latency that rises is not a queue

A simulation test of something else raised the latency to all peers by 22 ms just before a notice, and the host missed a deadline
of 10 s for 3 MiB on a link of 8 MB/s. The estimator took the delay for a standing queue, set the rate to the throughput, and repeated that
down to about 130 kB/s. The baselines would have kept it there for five to ten minutes, disk repair included. Any lasting rise of 3 ms, such as a
changed route or a neighbor's traffic, would have done that.

**The first rule (90c95fb) was wrong.** If the throughput halved while the delay stayed within a quarter of its value, it added
the delay to the baselines and restored the earlier rate. I had assumed that the next shorter round trip would correct a wrong verdict.
A review by a language model, with the unit test's link model, found both kinds of error:

- A bounded queue that is full also has a constant delay. When the link collapsed twice within 0.5 s, 45 of 60 timings ended at 5 to 20
  times the link rate. The sender then kept the queue full, so no shorter round trip came.
- Under light traffic, or beside unpaced traffic, the throughput never halves. A migration then got 0.3 to 4% of the link.

The delay must now last 0.8 s and then outlast a pause of all paced classes for 0.5 s, which ends as soon as the delay does. The rate is not
restored but grows as usual, so that a wrong verdict meets an emptier queue. Traffic that a low estimate starves now keeps the probes running.
All 180 timings of two collapses end within 0.8 to 1.3 of the link rate, and the migration fills the link.

The same review found that a [preemption](../performance/cutover-contention.md) lowered the throughput, which the estimator took for the link rate: 0.06
after a delay of 300 ms, against 0.93 without a preemption. Intervals with suspended flows no longer lower the rate.

**The pause alone (8e88010) was not enough either.** A second review, with the same kind of model:

| Case | Result | Rule now |
|---|---|---|
| Guest writes, which are unpaced, fill a collapsed link for 3 s | 10 times the link rate | The pause counts only if the throughput falls below 0.7 of the earlier rate. The latency is revoked unless the throughput of the next 5 s is 1.25 times that of the pause. |
| A collapse to 5% under 8 flows, whose backlog outlasts the pause | 20 times | The pause counts only while requests wait for it. |
| Preemptions for 400 of every 500 ms | The estimate froze, at 0.09 or at 10 times | They block only decreases, and only for 0.6 s. |

All three now end within 1.13 of the link rate. The lesson of both rounds is that a rule which raises a baseline needs a way back
that does not depend on the queue draining. The review also noticed that a test file had been overwritten; the test is restored.

Not solved: a rise while unpaced traffic takes over 70% of the link still counts as a queue.

## A latency that keeps changing

With a latency that alternated between 1 and 11 ms every 0.5 s, a migration used 45% of an idle link in the link model. No rise lasted long enough for the pause
above, and each lowered the rate several times. A quicker verdict had already failed, because a full queue also has a constant delay.

The estimator now asks what the link has delivered. A link that is slower than the rate either holds the senders back, so that the throughput falls, or has a queue that
grows within the interval. If neither is the case, the estimator only drains the delay and keeps the rate. The migration then uses 96% of the link. The rule needs no verdict about
the cause, and no deadline: if the delay was a queue, it is gone after the drain. It has not run on a real network.

A shorter lifetime of the baselines was not tried, because a long saturated transfer would then absorb its own queue.
