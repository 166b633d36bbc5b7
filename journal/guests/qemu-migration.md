# Who moves a QEMU guest's memory

## Problem

QEMU has a mature migration of its own, and the agent has one that knows about standby pages, stable
pages and the link. Both were built behind the same planner and handoff. The last section has the table;
all runs are under TCG on a machine with load averages of 40 to 400.

## Options

| Medians | Calm: total, wire, gap | Hot: total, wire, gap | Hot pause |
|---|---|---|---|
| Plain QEMU, tuned | 9.2 s, 1,034 MiB, 297 ms | 13.1 s, 1,458 MiB, 649 ms | 13 ms, by its own account |
| QEMU's stream, carried by the agent | 10.5 s, 1,051 MiB, 186 ms | 14.5 s, 1,461 MiB, 758 ms | 569 ms |
| **Pages moved by the agent** | 8.7 s, 905 MiB, 133 ms | 8.4 s, 890 MiB, 143 ms | 16 ms |
| The same with standby pages | 2.0 s, 192 MiB, 151 ms | 5.9 s, 596 MiB, 213 ms | 27 ms |

The agent's way is the default. It sends the working set last and so only once, where QEMU sends a
whole pass first. It also reconnects during a post-copy, while a broken QEMU stream loses the guest.
It has two costs. A hot guest writes more slowly during the migration (125 against 156 MiB/s, and 68
with standby pages), because more of that time is post-copy. And the target loads the device
state after the commit, because the load reads guest memory, so a failed load restarts the VM.

The hot pause of the carried stream was not profiled. The likely cause is that QEMU's target discards
about 100,000 scattered dirty pages before it can load, and the handoff waits for that. The stream also lacks
`postcopy-preempt`, which needs a second channel. Neither was pursued, because the bytes would remain.

## Making QEMU's stream fit the handoff

- **QEMU decides by itself when to stop the guest.** `pause-before-switchover` makes it wait, so that the
  agent can hold packets and release the disk first.
- **QEMU restarts the guest when a migration fails.** The agent never passes a broken connection on to the
  source QEMU, and sends the handoff only after the last point at which QEMU could do that.
- **A started post-copy cannot be canceled,** but the commit can still be rejected. The agent then discards
  the stream and sends the target's success message itself. QEMU completes and accepts `cont`.
- **Two userfaultfds cannot share a mapping.** The target attaches the agent's only after the stream.
- **A bug that lost the guest.** One run of the abort test ended with "Migration is not finalized yet": the
  migration had reported its end while the run state was still `finish-migrate`. A test that aborts at five
  steps reproduced it once in about 150 aborts. Waiting for the run state gave 900 aborts without it.

## Why the calm gap misses half of QEMU's

The first guess for gaps of about 220 ms around a pause of 30 ms was a lost packet and a retransmission. A
UDP probe disproved it: every datagram was answered, all at the same late moment. Without any network,
the first reply after `Resume` took 84 to 169 ms and the second 3 to 12 ms. In between, the vCPU thread
ran for about 100 ms, nearly all in user mode and with about 1,000 page faults, which fits TCG translating the
kernel's and the application's code again. That floor applies to plain QEMU too, and its best calm
gaps are less than twice the floor. KVM has no such cost, but was not run.

What evac controls is 6 to 14 ms to save the device state, the transfer and the commit, and 6 to 17 ms to load
it. Most of the 330 KB state is firmware; compressing it could save under 2 ms at 1 Gbit/s and was not done.

One hot run with standby pages had a gap of 1,145 ms and another of 504 ms. Their causes were not found.

## Tuning plain QEMU

An earlier sweep on a quieter machine found that multifd and auto-converge do not shorten the gap, that
`downtime-limit=30` is best for a calm guest (211 ms), and post-copy with `postcopy-preempt` for a hot one
(230 ms). The benchmark uses `downtime-limit=10` and faster announcements on top. Three later runs of
the earlier settings gave 187 ms (calm) and 456 ms (hot), against 297 and 649 ms, but at a lower load,
so they do not show which is better. The targets are judged against both.

## The runs at 1 Gbit/s

`sudo scripts/benchmark-qemu` moves the same guest (1 GiB, 800 MiB of it incompressible, 2 vCPUs,
QEMU 10.0.2, TCG) over a 1 Gbit/s link with each system in turn. *Calm* rewrites 154 MiB at 10 MiB/s,
and *hot* 512 MiB at 240 MiB/s. The *gap* is the longest time between two replies on a TCP connection
that asks every 5 ms. Memory verified after every run. Plain QEMU's client does not share the capped
link; evac's does. The measured build had neither patches nor resident copies.

**The machine was very noisy:** a shared 32-core AMD EPYC VM at load averages of 40 to 400. Gaps
without any migration were 11 to 97 ms. Times and bytes are stable; gaps are rough. Medians, with ranges:

| Load | System | Runs | Total, s | Wire, MiB | Gap, ms | Guest writes, MiB/s |
|---|---|---|---|---|---|---|
| calm | QEMU, default | 3 | 9.2 (9.0-9.2) | 1,029 | 559 (477-569) | 10 |
| calm | QEMU, tuned: `downtime-limit=10` | 6 | 9.2 (9.1-9.3) | 1,034 | 297 (165-642) | 10 |
| calm | QEMU, `downtime-limit=30` ¹ | 3 | 9.1 (9.0-9.1) | 1,031 | 187 (129-254) | 10 |
| calm | evac, `migration=qemu` | 3 | 10.5 (10.3-11.1) | 1,051 | 186 (182-298) | 10 |
| calm | **evac** | 6 | 8.7 (8.2-9.4) | 905 | 133 (100-280) | 10 |
| calm | **evac with standby pages** | 6 | 2.0 (1.8-2.7) | 192 | 151 (72-320) | 9 |
| hot | QEMU, default | 3 | unfinished at 30 | 3,389 | - | 227 |
| hot | QEMU, tuned: post-copy with preemption | 6 | 13.1 (12.9-13.3) | 1,458 | 649 (502-1,471) | 156 |
| hot | QEMU, the same with default limits ¹ | 3 | 12.9 (12.9-12.9) | 1,454 | 456 (433-606) | 156 |
| hot | evac, `migration=qemu` | 3 | 14.5 (14.3-16.2) | 1,461 | 758 (643-1,208) | 152 |
| hot | **evac** | 6 | 8.4 (8.1-9.1) | 890 | 143 (94-451) | 125 |
| hot | **evac with standby pages** | 6 | 5.9 (5.7-6.9) | 596 | 213 (115-1,145) | 68 |

¹ Run afterwards with changed settings, not alternately, at load averages of 40 to 66.

| Target | Result |
|---|---|
| Hot: at most half of tuned QEMU's gap | Met: 0.22 of it, and 0.31 of the best row; in five of six pairs. Not met with standby pages in two of six. |
| Calm: at most half of tuned QEMU's gap | **Missed:** 0.45 of it, but only in three of six pairs, and 0.71 of the best row. |
| Calm, with standby pages: four times sooner | Met: 4.6 times; in five of six pairs, and 3.4 times in the worst. |

The calm gap is mostly emulation. evac's pause is 13 to 46 ms, but a new QEMU process has no translated
code and needs 85 ms or more to answer its first packet. Plain QEMU pays that too.
