# The commit leaves the pause

## Problem

On [400 hosts](../performance/where-the-time-goes.md#run-11-the-wave-and-its-limit) a cutover took 50 ms in the median and 173 ms at p99, with round trips of 3 to 6 ms.
A trace of every lifecycle event showed nine one-way trips and a sync in series. Any stall of the group's leader or of a majority's disks was part of the pause.

| Step | One-way trips before | Now |
|---|---|---|
| Revocation of the gateways' permits | 2 | Beside the next two steps |
| Last pages and device state | 1 | 1 |
| Report of the load, and the source's confirmation | | 2 |
| Commit: to the leader, to the followers, and back | 4 and a sync | After the resume |
| Report of the commit, and forwarding of the held packets | 2 | Beside the confirmation |
| **Until the guest has its held packets** | **9 and a sync** | **3** |

The disk's attachment, the address record and the gateways' new route already followed the resume, and the search for the leader preceded the pause.
Three trips are the floor while a gateway must acknowledge the revocation to the source: no packet of the source may pass once the target sends.

## Options

| Option | Trips | Verdict |
|---|---|---|
| Revoke beside the pages, and mirror the held packets to the target | 5 and a sync | Not built. It leaves the commit, which was 17 of 25 ms and most of the tail. |
| Run the guest during the commit, and hold its output | 5 and a sync | Not built. A client waits just as long. |
| The handoff message itself transfers the VM | 3 | Rejected. A target that has died since the pre-copy, or cannot load the device state, would cost the VM's memory instead of an abort. |
| **The target reports the load, and the source confirms it** | 3 | Chosen. The report travels while the gateways acknowledge, so it is free. |

The report takes the place that the proposal of the commit had: a target that dies before it costs an abort, and one that dies after it a restart.

## Why it is safe

`BeginMigration` has committed the target's epoch as used, so every later owner has a higher one. What the commit added was the certainty that the source will not resume, and the source can give that itself.

| Rule | Otherwise | Switch of `handoff.pml` that finds it |
|---|---|---|
| The target waits for the confirmation or the commit | Both guests run | `NO_CONFIRMATION_WAIT` |
| A source that has confirmed never resumes, even if an abort commits | It resumes from stale memory | `NO_CONFIRMATION_CHECK` |
| It never releases its epoch, also at its deadline | The next owner waits for no route lease, while the target still sends | `NO_RELEASE_SUPPRESSION` |

The complete search has 611,154 states. The model had let an owner without an instance release its epoch, but the code evicts there, and safety now depends on that.
The disk is attached only after the commit, so nothing changes for durability. The model has no permits: the handoff states how long the source's may last, and the target proposes the commit only after
the confirmation or after that time. A commit therefore still implies that they have ended.

Three further rules only keep the VM's memory:

- A source that has confirmed proposes the commit where it would have proposed the abort.
- Both ends store that decision with the keeper, so an adopting agent commits too.
- The source confirms only within 200 ms after the target has reached the group. A target that was cut off meanwhile would be evicted with the VM, and an abort is better.

## Results

Nine hosts in three zones at scale 1/256, `zone_rtt` 5 ms, 60 VMs and 26 to 28 moves per run. The builds alternated on a machine whose other work had a lower priority, at a load of 120.
Times are in ms from the start of the pause, as median / 90% / maximum. The client's pause is the longest gap between probes that are 10 ms apart.

| Build | The target's guest has its first packet | The commit is known | Client's pause |
|---|---|---|---|
| Confirmation | 9.0 / 15.4 / 21.0 | 22.6 / 32.1 / 34.9 | 18.7 / 23.9 / 25.2 |
| Before | 25.3 / 38.5 / 45.1 | 22.6 / 30.5 / 39.0 | 32.6 / 43.7 / 53.2 |
| Confirmation | 6.8 / 14.3 / 25.3 | 23.7 / 45.2 / 47.4 | 21.4 / 26.2 / 38.9 |
| Before | 27.9 / 37.6 / 46.8 | 23.4 / 33.4 / 39.9 | 32.4 / 44.2 / 54.6 |

The new build's trace separates the gains, because each step still happens. In the first pair, the commit ended 13.6 ms after the first input in the median, and forwarding had followed it by 2.7 ms.
The revocation had delayed the handoff by 0.7 ms in the median and 2.9 ms at 90%, since many VMs had their gateway in their own zone. On 400 hosts it is a full round trip.

**A busy disk.** In the one run of `real-size-heap` the commit was known after 34 ms, and the guest had its first packet after 5 ms. The simulated test below delays every sync by 150 ms and allows no gap over 50 ms.
No drill ran beside a synthetic disk load. [The real-size drills](../performance/real-size-runs.md) have the figures without a zone delay.

## Costs

- Disk requests wait for the commit as before, and the commit starts up to one round trip later than it could.
- A target that loses the group within those 200 ms, but not the source, now takes the VM and is evicted later. Before, that was so only from the commit on.
- The source's phase `forwarding` starts at the confirmation. At first it started at the commit, and then lasted no time, because the gateways had already answered.

**Tests.** `TestSlowCommitDoesNotProlongPause`, `TestGuestThatRunsAheadOfItsCommitKeepsItsMemory` and `TestGuestThatRunsAheadOfItsCommitIsFencedWhenTheSourceEnds`.
