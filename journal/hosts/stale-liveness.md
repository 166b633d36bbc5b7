# Decisions that were made on an outdated view of a host

## Problem

The [random simulation](../testing/simulation-removals.md) evicted healthy owners, once 176 times in 0.54 s, and left groups without a
quorum after a single crash. Most of these failures share a cause. After a partition, calls work again at once, but the
next heartbeat comes up to 500 ms later. For that time a host accepts VMs and votes while its status is still `Failed`.

## Evictions

| Option | Verdict |
|---|---|
| Count silence only from the start of the ownership | Not built. It misses an old owner whose group regains its leader at the end of the partition, and a voter that learns of the owner late would delay a real failover by up to 4 s. |
| Count any successful call as contact | Not built. A host that stops its heartbeats on purpose must stay failed, and every call would take the monitor's mutex. |
| A veto for any voter that hears the owner | Not built. An owner that reaches one voter and nothing else would keep its VMs. |
| Each voter sends a heartbeat and waits 100 ms before it confirms a failure | Chosen. |

The eviction comes 100 ms later. The boot does not, if the address was suspended, because it waits for the route leases.
The probe does nothing for a round trip above 100 ms, so placement also avoids the host of the latest eviction.

That delay exposed another bug: a test with a limit of 15 s began to fail in a third of its runs. Its VMs booted 3.15 s after
their eviction instead of 0.5 s. A new voter had counted the start of its watch as contact, and had resumed the address.
Resuming now takes a round trip within the current watch.

## Other bugs

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 117403 | A group shrank to two voters and lost one. | The successor had answered a call, but was dropped as `Failed`. | Only current voters are dropped that way. |
| 195 | An acknowledged VM was gone. | It was created with two voters while the catalog's third was cut off. The first guess, the replacement in the episode before, was wrong. | Any leaving host can be the third. If none answers, the creation waits and then fails. |
| Modified draws | A disk group stayed on hosts under notice and was lost. | It had no quorum while its VM group moved twice. The new leader knew none of its hosts. | A leader of a disk or address group without the VM group reports to that group's leader. Holding the VM group back would lose it too. |
| Modified draws | The catalog was left on two dead voters of three, while three of five hosts ran. | The removal of two failed voters was appended 0.8 s after a third had crashed, and committed with their votes after the partition. | A quorum must answer after the target is set, and a working voter never yields to a suspect one. Cancelling the call on a change of liveness was built first, and did not help. |
| 214493 | The guest of a failed creation ran for 25 s. | Its creator was cut off, and purged only itself. | It leaves the entry while most live voters do not answer. |
| 121021 | A deleted VM kept its name for good. | A restarted leader restored its entry in a recovered catalog, and then applied the destruction from its log. | A linearizable read precedes the restoration. |
| 15359, 100988 | The clock stopped (4 of 7,200 seeds). | The stale-instance failpoint repeated an accepted write without a delay. The first guess, probes of a lost disk, was wrong. | Once per tick: 970 blocks per second became at most 60. |
| 702206, 714123 | A disk stayed in two zones for over 120 s. | The third zone's host was avoided for 70 s after its restarts, and the search for a better placement ran once a minute. | It runs every 30 s. |
| Scripted | A leaving host kept a removed replica for ten minutes. | It missed all three notices while heartbeats still passed. | A leaving host audits its replicas every 20 s. Acknowledged notices would need state per removal. |
| Scripted | Returning voters learned of a recovery 1 s late. | They asked one random host, which had just crashed. | Another is asked every 100 ms, up to four. |

Each has a scripted test, because a seed seldom repeats its failure: three that had stopped the clock passed 49 further runs.
The scripted failures came from running the whole package repeatedly.

## Errors in the tests

| Error | Correction |
|---|---|
| Seed 25287 lost three of five voters. The budget had ignored one that an earlier episode erased. | It counts. |
| A fault of a stopped host hit another that ran on its directory, and a group moved its majority during a partition. | The permission to restart follows the ID and the current voters. |
| A recovery from a stale survivor revived a VM whose disk was deleted. | The episode deletes it again if it reports `disk_lost`. |
| A rebalancing move closed a disk during the final read of all blocks. | The check is repeated on the new guest. |
| A path that dropped packets above 1,400 bytes was repaired by smaller segments, at about the time of the expected abort. | The limit is 500 bytes. |
| After an erasure, removals needed only one other copy for at least 40 s. That allowance was meant for latent damage. | It ends at the next convergence, as does that for a failed deletion. |

## Batches

Each batch had new seeds, and the fixes for most earlier failures. A seed takes 4 to 4.6 CPU seconds. The modified draws use the same
episodes with more network faults and requests, or with more damage and storage faults.

| Commit | Failed seeds | More network faults | More storage faults |
|---|---|---|---|
| a18a382 | 4 of 4,200 | | |
| dd68d48 | 2 of 3,000 | | |
| 3bd8b2b | 1 of 2,400 | | |
| f848ed7, without 9d027e1 | 1 of 1,539 | | |
| 525c678 | 2 of 2,536 | | |
| 6b11053 | 2 of 2,137 | 3 of 1,307 | 2 of 2,272 |
| 859c533 | 1 of 1,581 | 1 of 1,016 | 0 of 1,457 |
| Two drafts of bd048f8 | 1 of 1,633 | 1 of 3,031 | 0 of 880 |
| cfba5ef | 2 of 4,263 | | |
| df27e60 | 1 of 10,000 | | |
| 1b551b4 | 2 of 10,008 | | |
| dcaab77, stopped for the next fix | 1 of 4,742 | | |
| 31b3d19 | 2 of 13,550 | | |
| 889ff59 | 2 of 8,208 | | |
| 3db5d8c, stopped for the next fix | 1 of 1,547 | | |
| 9d3742a | 4 of 6,647 | | |
| 78bda14 | 2 of 7,807 | | |
| 49a5d51, stopped for the next fix | 3 of 6,141 | | |
| 24fe2f2 | 0 of 10,232 | | |

| Seeds | Failure | State |
|---|---|---|
| 806592 | A takeover copied a corrupt batch over the last intact blocks. | Fixed by 1b551b4, which keeps that replica |
| 2006835 | In a fleet of three, the metadata of quarantined files took the room for the third copy, which their removal awaits. | Fixed by 31b3d19: 17 of 24 repeats failed before, and none after |
| 2006443, 4043341, 4044223 | After damage and crashes, a disk with two recorded complete replicas stays reported lost. | [Intended](../disks/former-copies.md#a-single-lagging-replica): the files cannot tell. The simulation now plays the operator |
| 3046133 | After a wave with storage faults, a disk group names a voter that has no replica of it. | Not traced, because it predates exact replay. [A cause with that result](../disks/voter-without-replica.md) is fixed |
| 5007978 | A group shrank to a voter that had just crashed. | [Fixed](../consensus/vote-handover.md) |
| 6000705 | A snapshot pinned a truncated object. | [Fixed](../backups/checkpoint-review.md) |
| 7006308 | After a recovery, a returning host kept the replicas of a deleted VM. | [Reported, and no longer revived](../recovery/revived-vm.md) |
| 8012287 | With objects lost from the store, acknowledged blocks were lost. | [Fixed](../backups/checkpoint-review.md) |
| 8000502 | With objects lost from the store and full volumes, every replica became backed and a guest's read stalled. | [The inferred sequence is fixed](../backups/checkpoint-review.md#found-later-by-the-simulation), and two variants of it are **open** |
| 5006839, 7007529, 7007597, 7012420 | Faults of the simulation itself, among them a race and a deadlock. | Fixed |
| 9010047, 9012976, 9014391 | A writer's removal left one complete replica, which then failed or was not trusted. The disk stayed reported lost, although former holders were alive. | **Open**, see below |

The clean batch at 24fe2f2 does not clear the last three seeds: they had no object store, and that commit fixes only a disk with one.
No check of a removal failed in them. Their logs were read, but their replicas were not inspected, and `vm recover` was not tried.

- **9014391:** two of three hosts had full file systems, and the third a notice of 7 s. One was rebuilt and left the set again 1 s later. That left one
  complete replica without a tail holder, which the record permits only if a replica reports that it is missing or has diverged. So the first suspect
  is such a report after `ENOSPC`. The host under notice ended 0.3 s later.
- **9012976:** the writer removed an isolated host 1.4 s after the other complete holder had crashed for good. The record has a tail holder, and the
  isolated host returned, but the two were never merged.
- **9010047:** during a forced recovery, the old writer removed a replica 1 ms after the new leader had removed two others. The remaining one had
  been rebuilt 2 ms before, and was never trusted.
