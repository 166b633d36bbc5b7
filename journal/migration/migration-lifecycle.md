# The migration lifecycle and its timeouts

## Problem

A migration's state was spread over three enums, three flags, seven channels and context causes, and the supervisor had
no test of its own. Three failures had no answer. A path that dropped only large packets kept a VM waiting on its standby
holder for the whole notice, because heartbeats passed and the starvation check ignores queued migrations. A cut between the
two ends of a post-copy froze the guest. And a target loaded the device state after the commit, so different firmware lost the VM.

## Structure

| Option | Outcome |
|---|---|
| Separate machines for source and target | Not built. A VM that moves onward during its post-copy couples them. |
| One machine, and an event loop per instance | Not built. Each step of the pause would wake another goroutine and wait for it. |
| **One machine, stepped under the instance's mutex by whoever has an event** | Chosen. |

A step ends only with its operation's result, even after a cancellation. That rule replaced the ordering that deferred calls
had given, and lets a test try every event in all 4,048 reachable combinations of state and history in 0.6 s.

Writing the transitions down showed three faults of the old code: a deadline set during the preparation was lost; a target
that knew its source to be gone could still commit a post-copy; and a superseded source resumed its guest before it stopped.

## What counts as a stall

| Option | Outcome |
|---|---|
| No acknowledged page for some seconds | Wrong: at 3 Mbit/s, the second of two 6 MiB guests rightly gets nothing for over 12 s. |
| The same, scaled by the link's rate | Rank and repair can take the link for any time. |
| A padded call | On a path that drops it, it blocks the connection that Raft shares. |
| **An unpaced 9 KiB echo on its own connection, only while nothing progresses** | Chosen. A transfer that progresses sends none. |

Time is counted in ticks, which a frozen source misses. A target that is merely slow gets doubled timeouts when it is tried
again. The values are reasoned from the liveness timeouts and were not tuned. In one drill with 49 hot guests on four cores
of a busy machine, two hosts were evacuated without an abort or a restart, although the pause reached 1.7 s.

**Wrong guess.** A path that breaks in the middle of an ordinary pre-copy was expected to hang as well. The old code passed that
test, presumably through its starvation check. Only the migration to a standby holder hung.

A relay is a pipe between two streams, because sessions already survived a reconnection. The source probes three random hosts and
takes the first answer. In the simulation the post-copy then ends within 2 s of the cut.

## Loading before the commit

Comparing firmware sizes before the copy would save the wasted transfer, but QEMU accepts some differences, and a wrong refusal
loses a VM. The real load is the only proof, so QEMU now starts stopped, loads, and continues after the commit. That reorders the
pause and adds one QMP command.

The longest gap on a connection that asks every millisecond, median and worst of 12 migrations per run, in ms. Three agents on
loopback and tmpfs, builds alternating, on 32 cores at load averages of 43 to 59:

| Guest | Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Process, 64 MiB | a4cf1d5 | 45 / 91 | 26 / 55 | 20 / 37 |
| | Lifecycle | 20 / 31 | 37 / 65 | 14 / 24 |
| QEMU under TCG, 192 MiB | a4cf1d5 | 152 / 253 | 206 / 317 | 172 / 431 |
| | Lifecycle | 184 / 257 | 202 / 319 | 166 / 234 |

The noise exceeds the difference, so this excludes only a large regression.
