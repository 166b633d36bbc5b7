# Narrowing the exemptions of the random simulation

## Problem

Several checks had been loosened for a whole cluster or episode after one kind of failure. A bug elsewhere could pass under such an exemption.

## Changes

| Exemption | Before | Now |
|---|---|---|
| Restarts, lost events and lost updates at a forced recovery | Every VM | Only a VM with a group that lacks a running majority |
| Restarts after a notice | Every VM that had a guest on the host, from the notice on | Only the VMs that still depend on the host when it stops its guests |
| One other copy at a removal, instead of two | Every disk, after a data fault of any host | Only a disk of which that host had a replica, and not at that host's own removal |
| `evac vm recover` for an ambiguous disk | Whatever had become of the writer | Only if a fault may have ended the writer |
| A second deletion of a revived VM | Any deleted VM | Only one with a request in the episode of the recovery |

The simulation also draws ENOSPC at the writes and syncs of the Raft log, on some or all hosts. The agent must then exit.
`TestUpdateIsNotAcknowledgedWhileMostRaftVolumesAreFull` scripts that. 300 seeds from 13200000 passed with it as the host fault of every mixed episode.

## Batches

No seed was dropped or run twice. Neither failure depends on a narrowed check.

| Product code | First seed | Seeds | Failed |
|---|---|---|---|
| a9670d8 | 13000000 | 1,099 | [13001064](../disks/restarted-tail-holder.md), fixed |
| 7773186 | 13010000 | 341 | |
| 0fc6caf, with the changes of 0ddc37e and c31bb9a | 13020000 | 418 | [13020150](../consensus/uncommitted-voter-removal.md), open |
| c31bb9a | 13030000 | 454 | |
| a820c71 | 13040000 | 657 | |
| 898458b | 13050000 | 591 | |
| 9db4ae7 | 13060000 | 374 | |

That is 3,934 seeds of a goal of 10,000, on four to eight shared cores. At 8520900, seeds 1 to 200 passed, and so did 200 from 13070000 with only the aimed crashes.

## Later batch

3,415 seeds of a goal of 10,000 ran on nine shared cores. None was dropped, and each result is that of the seed's first run.

| Code | First seed | Seeds | Failed |
|---|---|---|---|
| ce79133 | 14000000 | 2,111 | [14000222](../disks/tail-holder-with-discarded-write.md) |
| a1fa090 | 14002111 | 900 | [14002539](../recovery/entry-outlasts-its-groups.md), [14002547](../recovery/recovery-from-backed-replica.md), [14002860](restart-check-at-lost-disk.md) |
| c37cfa1 | 14003011 | 404 | |

The tests that `make test` skips ran once each and passed: etcd in 116 s and the long consensus searches in 668 s at a1fa090, and the Debian fleet in 470 s at c37cfa1.

## Last batch

2,605 seeds ran once each on five shared cores, with a new build after changes to disks or consensus.
None of them found the bugs of [repeated recoveries](../recovery/checkpoint-of-another-recovery.md), which scripted tests showed in several of these commits.

| Code | First seed | Seeds | Failed |
|---|---|---|---|
| 3b03559 | 15000000 | 1190 | |
| 4340e21 | 15001190 | 142 | |
| 04ad071 | 15001332 | 123 | |
| 1b6a7fd | 15001455 | 139 | |
| 22bd0ee | 15001594 | 146 | |
| 65ed82d | 15001740 | 153 | |
| f94db57 | 15001893 | 336 | |
| 49d395c | 15002229 | 239 | |
| ef0e8a8 | 15002468 | 137 | |
| d342cdc | 15010000 | 845 | |

## Remaining

| Exemption or gap | Why |
|---|---|
| A recovery may lose writes if every surviving whole copy is stale. | No running host has them. |
| The second loss of a disk or group waits for the repair of the first (`claimLoss`). | Two such losses exceed what evac promises. |
| A revived VM is deleted again. | The known bug `deletion-lost-with-its-hosts` |
| No recovery runs beside hosts that are only cut off. | The known bug `recovery-beside-running-majority` |
| Objects are lost only while every replica is full. | Only the tests of `blockstore` lose them beside backed replicas. |
| Guest input and real freezes | The simulated gateway passes only output, and a virtual clock cannot stop one host. |
| Larger disks meet only the [aimed crashes](aimed-crashes.md), and no seed runs at cluster version 2. | Not built |
