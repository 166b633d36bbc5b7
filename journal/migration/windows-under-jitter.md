# Windows under jitter

## Problem

On 400 hosts the median revoked host of `zone-reclaim` planned 6.5 s and needed 21 to 26 s, and VMs gave up healthy standby holders whose links looked congested.
A model found the cause in a simulation of one host with that scenario's 15 VMs, link and copies. It redraws the latency every 50 to 450 ms, with a mean round trip of 23 ms. The host sent for 5.6 s, and had three VMs left after 29 s.

1. A window covered the lowest round trip, so a higher latency limited the throughput.
2. The estimator saw a delay to all peers, and took that throughput for the link rate. The windows shrank with the rate.
3. A holder that received little anyway lowered its rate to that little, and offered 0.2 MB/s of 6.1. The source then sent a whole copy elsewhere, which takes ten times the bytes.

In a run of `ferrowood` on 400 hosts, the three slowest hosts showed the same dips, to 35 to 59% of their links.

## Rules

| Rule | Why |
|---|---|
| On an underused link, a delay of up to 100 ms widens the windows and lowers no rate | A queue grows with the windows, and a latency does not. Beyond 100 ms the rate falls to the throughput from before the test |
| A delay that outlasts its drain widens them too, while the rate is over half of the configured one | Many flows keep a link full, so it is never underused |
| A constant delay that ends in a pause and then returns is a full queue | A bounded queue does not grow with the windows |
| The round trips of a lease's renewals widen the windows on both hosts | Probes leave out the scheduling delays of the processes, but credit and acknowledgments wait for them |
| Only migrations and higher classes get the wider windows | Repairs then yield a queue that several hosts share |

The addition is at most 4 MiB per stream, which a link of 25 Gbit/s has anyway.

## Numbers

The link model of the unit tests, as a fraction of the link:

| Changing latency with a mean of 20 ms | Before | After |
|---|---|---|
| Throughput of one flow with the scheduler's window | 0.10 | 0.90 |
| Estimate of a link that is a tenth used | 0.12 | 1.00 |
| Throughput of a full link, with jitter | 0.56 without the second rule | 0.95 |

The simulated host, whose bytes take 5.1 s. Each figure is one run, with the first version of the rules.

| Round trip from the notice on | Before | After |
|---|---|---|
| Changing | Three VMs left at 29 s | 8.6 s |
| 22 ms | 16.4 s | 9.3 s |
| 52 ms | 19.4 s | 10.9 s |
| 2 to 50 ms for each packet | 10.9 s | 10.4 s |
| The source stalls for 60 ms of every 110 | 8.6 s | 7.2 s |

The rest is mostly the last VMs' repeated attempts at a short pause. On a notice of 10 s with the changing latency, three seeds left 5, 5 and 0 VMs without the second rule. With it, and with
[overlapping moves](waves-in-a-full-fleet.md#the-second-round), all took 6.0 to 6.5 s. On 400 hosts, the mean estimate of 75 of 76 revoked hosts was at least 0.97 of the link.

## Cost

A link that really collapses has a longer queue once. In the link model, with one flow:

| Collapse to | Peak before | Peak after |
|---|---|---|
| 0.8 | 12 ms | 136 ms |
| 0.5 | 19 ms | 219 ms |
| 0.3 | Not measured | 366 ms |
| 0.2 | 50 ms | 209 ms |
| 0.05 | 202 ms | 202 ms |

The drill `link-collapse` passed with two seeds, alternately with the earlier build on a busy machine, before the second and the last rule. Its ratio was 1.22 and 1.22 against 1.20 and 1.22, and its longest pause 74 and 72 ms against 65 and 76.

## What failed

- **Widening by the whole delay at once** gave a queue of 500 ms after a collapse to a fifth. A step now adds at most 50 ms if the throughput is the link rate.
- **The rate after a failed test** included the bytes that filled the wider windows. A link at half its rate was estimated at three quarters, and the test repeated for ever, with a mean queue of 47 ms.
- **A delay that merely ends in a pause** proved nothing: one such coincidence in 30 s held an idle link at a tenth for 10 s.
- **I first learned only from underused intervals.** That sufficed with four transfers, and the first unit test of a full link had no jitter and passed. Fifteen transfers showed the estimate falling by 4% per drain, to a third.
- **Learning from every delay that outlasts a drain** kept collapsed links at 1.4 to 1.6 times their rate, because a socket's backlog outlasts it too. A link that is both slow and jittery therefore still loses rate.
- The pacing of urgent disk copies, which ignores the estimate up to 200 ms, was rejected on paper: the offers would still dip, and a slow holder would get a queue of seconds at every expiry.

## Tests

delay_allowance_test.go in package linksched, and `TestHostMeetsItsDeadlineWhileTheLatencyKeepsChanging`. `TestSchedulingDelayIsNotTakenForCongestion` expected a decrease on a link without any throughput, and now has a full one.
