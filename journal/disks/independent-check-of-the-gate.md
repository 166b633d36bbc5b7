# An independent check of the new disk protocol

## Problem

[The gate](before-the-gate.md) needs a tester that wrote none of the code. A model did that work in one hour. It read the code, wrote each suspicion as a script of
`diskservice`'s scenario harness, and ran it under both protocols. For the first protocol it changed the last argument of `diskservice.Open` in `scenario_cluster_test.go`.
The conditions `stored` and `copies` do not work there, so the scripts end with a read.

This entry describes the code at that time; [the defects have since been fixed](before-the-gate.md#fixes-after-the-checks), and their tests are scenarios.

**The gate had not passed.** Nine defects lose an acknowledged write, serve old data or leave a write on one copy. None needs a race, and the random seeds had passed beside them.

## Confirmed defects

Each has a test in `internal/disk/diskservice/known_bugs_test.go`, except `log-salvage-lacks-pending-entry`, whose test was removed because it had another outcome in 1 of 65 runs. Its script is `OperatorSalvagesQuarantinedLastCopy` without the first sleep. The first protocol passes the same faults, apart from a suspension, which it lacks.

| Name | Faults | Cause |
|---|---|---|
| `log-deletes-last-copy` | All members are down, the leader adds spares, and a member's volume returns under a new host ID or without its manifest. The host **deletes** it. | `confirmRedundancy` in `replicaserver/deletion.go` counts every replica that has the writes up to `Log.Start`. A replica outside an open log has none after it. |
| `log-stays-on-revoked-members` | All members get a notice of 2 minutes. The writer runs, but cannot reach the new replicas, is stuck in a takeover, or is suspended for a migration. No host crashes. | A replica outside the log fills only up to `Log.Start`, and `mustCloseLog` in `diskleader/controller.go` never interrupts a writer that answers. |
| `log-copies-nothing-of-lost-disk` | Two holders are down, and the third crashes. The disk is reported lost, and the host with the later writes is then revoked. | `countMissingReplicas` in `diskleader/plan.go` returns 0 for a lost disk. |
| `log-recovers-from-recreated-member` | One of two members is lost, and the other loses its files. The leader creates it again, and it fills from a bypassed replica. A recovery without a source takes it. | `isStale` in `diskrecovery/reports.go` ignores `MayLackEntries`. A high-water mark covers all but the last two seconds. |
| `log-commits-on-one-member` | A recovery leaves one replica, and the writer cannot reach the two that the leader adds. | `canCommit` in `diskclient/pipeline.go` does not compare the members with `GetMinMemberCount`. |
| `log-trusts-rollback-beside-erased-member` | One member loses its files, and another is rolled back by one write. The third has that write, and is down. | `CanDenyEntry` in `diskpeers/statuses.go` takes the erased member for the one permitted rollback. The guarantees count a lost replica as an old directory, so this is at their edge. |
| `log-salvage-lacks-pending-entry` | An agent restarts with a pending entry, and later loses its manifest while it has the last copy. | The entry is then only in the manifest. `restorePendingEntries` in `replicastore/copy_pending.go` finds no record. This cause comes from reading. |
| `log-stays-on-read-only-members` | The writer crashes, and all members have full volumes and a notice. One other host has room. | `storeEntries` in `takeover` needs two writable replicas before the log closes, and the spare fills only up to `Log.Start`. |
| `log-refuses-salvage-beside-recreated-member` | One of two members is lost, and the other loses its manifest. A bypassed replica answers. | `restoreMissingReplicas` creates a copy beside the orphan. Once that has filled, `deleteEmptyCopy` in `replicaserver/survey.go` refuses the salvage. This cause comes from reading. |

The first two and `log-stays-on-read-only-members` have one root. **`Log.Start` is no measure of the disk's progress.** It moves only with an attachment or a change of members, so it is zero for the whole first
life of a VM, and an empty replica then "has the history". Review every reader of `HasFullHistory`, `HasBackedHistory` and `hasHistory` with an open log in mind.

The existing scenarios missed the first defect because those with a lost disk have at most one spare host, and two are needed. They missed the second because no scenario combines
a notice with a partition of the writer.

An object store prevents neither: it has only the writes up to the last checkpoint.

## Failures of both protocols

These scripts have no test yet. Each failed under both protocols.

| Failure | Script |
|---|---|
| A leader that cannot reach any spare host keeps its role, and the disk is lost without a crash. It failed in 2 of 8 runs, and the one examined log had the cut voter as leader. A test must choose the leader, as `cut-leader` does. | `cluster 6; attach w; write all; cut w 4 5 6; notice 2m 1 2 3; expire 1 2 3; heal; attach 4; read all` |
| A restarted holder that nothing confirms is not copied during its notice, so an operator has nothing left to recover. | `cluster 2; attach w; write all; sleep 20s; crash 1 2 w; start 2 4 5; notice 2m 2; expire 2; recover; attach 4; read all` |
| A recovery trusts a rolled-back member, as documented. With a log, `Log.CommitLimit` proves that it lacks an entry. | `cluster 3 witness; attach w; write all; sleep 5s; crash 3; write 0; sleep 3s; save 2; write 1; crash 1 2 w; roll-back 2; start 2 4; sleep 1m; recover; attach 2; read 1` |
| A disk whose only copy has displaced another is reported lost after a restart of that host. It was not examined whether a recovery succeeds. | `cluster 5 capacity-extents=3; attach 1; write all; create 1 3 4 5; attach o; write all; sleep 20s; notice 30s 1 2 3; sleep 30s; crash 1 2 3; restart 4 5; start 6 7; sleep 1m; use 0; attach 6; read all` |

A wrong guess: the first script for `log-stays-on-revoked-members` had a voter as its writer. It then failed now and then beside a fix, for the reason in the first row.

## The real programs

`test/promises/testdata/disk_faults.sh` runs six agents on ext4 loop devices. A power loss continues from a copy of the device's image.

**`moved_volume` confirms `log-deletes-last-copy`.** One holder is paused during a write, the second crashes, and the third keeps only `disks` and joins under a new ID.
With the log, its data file was gone 30 s later, and the recovery found only bypassed copies. With the first protocol the recovery kept the write. Each ran once.

`campaign` injects a pause, a notice, a crash and a power loss of all hosts into a takeover, a change of members and a fill: twelve faults beside three loaded VMs.
Each row is one run, at a load average of 110 to 240 on 32 cores.

| Code | Object store | Checks of durability | Violations of any promise |
|---|---|---|---|
| As found | No | 46,549 | 0 |
| As found | Yes | 57,745 | 0 |
| With the first fixes | No | 47,027 | 0 |
| With the first fixes | Yes | 53,769 | 0 |

That is weak evidence. A fault follows the phase's log line by 20 ms plus the script's own delay, and nothing verifies that the phase still lasts. The kernel had no `netem` to
stretch it. One awaited line did not appear. Availability was not judged, and hosts that the script had restarted four times were avoided as degraded, so some faults began before all six were ready.

## Successors that are weaker than their originals

[The list of successors](successors-of-the-old-tests.md) names every test of `blockstore`, and admits eight weaker ones. These are weaker too. The last column is one run of the scenario
with the original's requirement.

| Scenario | What the original also required | Result |
|---|---|---|
| `OperatorSalvagesQuarantinedLastCopy` | A table commit directly after the last write. The first of its two added sleeps removes that, and the second is harmless. | **Fails:** `log-salvage-lacks-pending-entry` |
| `FullCopySuppliesLostObjectsAfterRecoveryFromBackedReplica` | The first recovery succeeds, and the returning full copy needs no second one. | Fails: the first recovery refuses. No write is lost. |
| `WitnessDoesNotConfirmReplicaBehindDamagedOne` | The last write is readable after the loss of only the table, beside a rolled-back replica. | Fails with `ErrCorrupt`. The undo log had that block. |
| `CheckpointsContinueAfterABlockOfTheTailIsCorruptOnEveryReplica` | The read fails with `ErrCorrupt`. A pin is refused, and the last intact checkpoint stays. | The read still waits after a minute. The rest was not run. |
| `LaterReplicasInheritTheBoundsOfCorruptBlocks` | The read fails with `ErrCorrupt`. | The read still waits after two minutes. |
| `LostDiskFindsMergeSourceThatRecordOmits` | The record omits the source. | The record still lists it, so the scenario misses its subject. |
| `ReplicaThatIsRolledBackDuringWriteServesNoOldValue` | The write is acknowledged. The scenario abandons it, so its oracle accepts the old value. | Passes with a read before the crash. |
| `RecoveryPrefersRecordedReplicaToAbandonedRecovery` | The recovery chooses by itself. The scenario names the source. | Passes |
| `OperatorRestoresFormerCopy`, `SingleReturningHolderRevivesLostDiskUnlessOld`, `RolledBackMergeSourceServesNoOldValue` | A recovery without a source refuses the old copy. | Pass |
| `HoldersAreReleasedAfterCopyingOnlyTheTail` | The full replicas stay until 15 s before a deadline. | Passes |
| `DrainedHostThatWasRemovedKeepsTheLastFullCopy`, `FormerFullCopiesSupplyLostObjects`, `BackedReplicasFillFromFormerCopyBesideDamagedFullReplica` | The full copies have left the record. No command forces that. | Not run |
| `CheckpointOfIndependentRecoverySuppliesNoOutdatedBlock`, `CopyOfIndependentRecoverySuppliesNoOutdatedBlock`, `ReplicaThatStaysBackedAcrossTwoRecoveriesUsesLaterCheckpoint`, `SnapshotOfAbandonedWriteDoesNotHideLaterCheckpoint`, `OperatorMergesSnapshotsOfCompleteAndRebuildingReplica` | The last recovery needs no named source. | Not run |
| `BackedReplicaUsesItsCheckpointAfterSecondRecovery` | A variant with manifests of version 2 | Not run |
| `ReadNeverReturnsUnacknowledgedWrite` | The write arrives in the middle of the read. The scenario starts the read afterwards. | Not run |
| `NoticeToAllHoldersMovesDiskWithoutStall` | Each of 300 writes to different blocks is on two staying hosts when it is acknowledged. | Not run |
| `StaleOwnerCanNeitherWriteNorRead` | The error is `ErrStaleEpoch`, also for a second attachment under one epoch. The command `fenced` accepts a timeout. | Not run |
| `ConcurrentDisplacementsLeaveOneCopy` | Both requests arrive at once. | Not run |
| `DamagedCheckpointReplacesNoOutdatedReplica` | The recovery fails with `ErrDamaged`. | Not run |
| `PinnedCheckpointIsTheDiskAtOneWriteAndOutlastsCompaction` | Garbage is collected, and writes continue after the pinned one. | Not run |
| `RebuildDoesNotWaitForStalledSource` | A limit of 3 s beside a busy uplink. The scenario has 10 s beside a hung volume. | Not run |

`open-scenarios.txt` skips its scenarios, so nothing notices if they pass or get worse. Two of them lose a disk at a deadline that the first protocol meets:
`MergeOntoLeavingHolderPrecedesOthersIfItsSourceEndsFirst` and `LastCopiesSpreadOverFreeLinksWithinAShortNotice`.

## Suspicions that were not confirmed

| Suspicion from reading | Next step |
|---|---|
| `listCopyReports` in `diskleader/plan.go` counts read-only replicas as evidence, although their last records may not be durable. `ReadOnlyReplicasAreNoEvidenceForRemoval` passes only because no writable host outlasts the leaving one. | Add two writable spares with paused fills, and a power loss after the deletion. |
| A former host that stays keeps its copy without offering it (`mayReturn`), and `readmitFormerHost` skips it if it is cordoned or has only later writes. | Make such a copy the only source of a block. |
| `isFailedCopyUnneeded` and `handleDeleteFork` use the evidence of `log-deletes-last-copy`. | Repeat that script with a failed volume, and with a fork. |
| A displacement can delete one of two members of an open log. After a restart of the other, the end of the log is unknown. | Displace a second copy, crash the writer, and restart the remaining holder. |

The commit rule, the change of members, the live handoff, the commit limit, the proof of a read and the merge by stamp were read for an order of faults that breaks them, without a result.

## What was not checked

- The successors of `replicastore`'s tests were not compared with their originals, and neither were the Go tests that replace tests of `blockstore`.
- Package `conversion` and the engine below `Copy` (journal, slots and tables) got no fault. The former was read once.
- The scenario harness has three voters that never fail and store no replica. On real hosts the holders vote, so a script that stops three holders at once also stops the group.
- The real runs had no QEMU guest, no partition, no rollback, no damage, no outage of the store and no forced recovery under load. A copied image drops whole unsynced writes, and tears none.
- Growth, imports, clones and restores from the bucket were only read.
