# Who moves a QEMU guest's memory

## Problem

QEMU has a mature migration of its own, and the agent has one that knows about standby pages, stable
pages and the link. Both were built behind the same planner and handoff. docs/qemu.md has the table;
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
