# The reproductions and drills on the real programs, at version 4

## Problem

The scripts that once reproduced bugs had [last run](independent-check-of-version-4.md#earlier-reproductions) before the new disk protocol and the suspension. A model ran them again, on a machine of 32 cores that other programs kept busy.

## The losses and wrong answers of the release

| Script | On 5e8de8cd, one run | At ea3eb67f, three runs in a row |
|---|---|---|
| A plain deletion of a VM with a lost disk | It erases the checkpoint | Passed |
| A restore beside the running cluster | A second instance runs | Passed |
| A disk size without a unit | It is read as bytes | Passed |
| A large VM beside a small one on its only target | It is warned, and loses its memory | Passed |
| Ten hosts that end after their release | It passed there too, so only its [simulation](audit-of-the-losses.md) shows the bug | Passed |
| Six disks on the same three hosts | All six are lost | [**Two runs lost a disk**](../disks/start-of-a-last-copy.md) |

## Earlier reproductions

All 89 ran once at c7227c3c, twelve at a time. 79 passed, none showed its bug, and ten ended in their setup. Nine of those passed at c847e393 or 90f414d4 after a change of the setup alone.

| The script checks | Why its setup is obsolete | Adaptation |
|---|---|---|
| I/O continues when one of two complete replicas pauses and the other crashes | It allows 30 s for a release on slow links. That now took 37 to 47 s of a notice of 120 s, for a reason that is still unknown. | 90 s |
| A resynchronized replica keeps its blocks when the store loses the checkpoint | The same | 90 s |
| A write in flight beside a backed replica loses no block | The same. The writer also removes a silent member within the script's 0.4 s, so the write was acknowledged. | 90 s, and 0.1 s |
| One crash after two full volumes loses no write | It waits for the removal of a full replica. That now leaves the log, but stays listed. | No such wait; one of the two restarts |
| A restarted replica with every write is not discarded | It repeats its fault until the leader logs that it discards one, which no leader does now. One run timed out at an agent's start, and one outlasted its precondition in the fifth round. | Three rounds |
| A VM changes its target when the target's link drops | It parses `Standby holder`, which is now `Standby host` | The new label |
| A probe does not kill a guest that evac shuts down | The VM is now suspended instead | `--suspend-timeout 0` |
| A VM that was deleted just before the loss of its cluster is not restored | It waits for the removal of a document, and a head outlives its VM | No such wait |
| Two names that differ only in case resolve apart | It parses only a TTL of 5 s | Any TTL |
| A guest survives the end of its agent during a cutover | It finds no guest in that state, as on 5e8de8cd | **None; it checks nothing** |

## Drills

| Drill | Commit | Result |
|---|---|---|
| `last-copy` | 90f414d4 | Passed on a saturated machine. All 6 VMs moved live, the hosts were released after 63 s, and every disk had three copies 241 s after the crash. |
| `wave` and `filled-disks` at the same time | 90f414d4 | **Aborted.** Together they caused a load average of 900, and nearly filled the machine's disk. `filled-disks` was still seeding after 7 minutes. |

In the aborted `wave` all 630 VMs stayed up, and the revoked hosts' VMs had left after 100 s. But most disks were degraded from the seeding on, and all of them from the deadline. That did not improve in the 80 s after the other drill had ended:
the agents kept adding and removing replicas, and used every core. Whether it would have ended, and whether any write was lost, is not known.
