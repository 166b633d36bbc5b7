# An independent check of the new disk protocol

## Problem

[The gate](before-the-gate.md) needs a tester that wrote none of the code. A model did that work in one hour. It read the code, wrote each suspicion as a script of
`diskservice`'s scenario harness, and ran it under both protocols. For the first protocol it changed the last argument of `diskservice.Open` in `scenario_cluster_test.go`.
The conditions `stored` and `copies` do not work there, so the scripts end with a read.

**The gate has not passed.** Seven defects lose an acknowledged write, serve old data or leave a write on one copy. None needs a race, and the random seeds had passed beside them.

## Confirmed defects

Each has a test in `internal/disk/diskservice/known_bugs_test.go`, or a scenario once it is fixed. The first protocol passes the scripts of all seven.

| Name | Faults | Cause |
|---|---|---|
| `log-deletes-last-copy` | All members are down, the leader adds spares, and a member's volume returns under a new host ID or without its manifest. The host **deletes** it. | `confirmRedundancy` in `replicaserver/deletion.go` counts every replica that has the writes up to `Log.Start`. A replica outside an open log has none after it. |
| `log-stays-on-revoked-members` | All members get a notice of 2 minutes. The writer runs, but cannot reach the new replicas, is stuck in a takeover, or is suspended for a migration. No host crashes. | A replica outside the log fills only up to `Log.Start`, and `mustCloseLog` in `diskleader/controller.go` never interrupts a writer that answers. |
| `log-copies-nothing-of-lost-disk` | Two holders are down, and the third crashes. The disk is reported lost, and the host with the later writes is then revoked. | `countMissingReplicas` in `diskleader/plan.go` returns 0 for a lost disk. |
| `log-recovers-from-recreated-member` | One of two members is lost, and the other loses its files. The leader creates it again, and it fills from a bypassed replica. A recovery without a source takes it. | `isStale` in `diskrecovery/reports.go` ignores `MayLackEntries`. A high-water mark covers all but the last two seconds. |
| `log-commits-on-one-member` | A recovery leaves one replica, and the writer cannot reach the two that the leader adds. | `canCommit` in `diskclient/pipeline.go` does not compare the members with `GetMinMemberCount`. |
| `log-trusts-rollback-beside-erased-member` | One member loses its files, and another is rolled back by one write. The third has that write, and is down. | `CanDenyEntry` in `diskpeers/statuses.go` takes the erased member for the one permitted rollback. The guarantees count a lost replica as an old directory, so this is at their edge. |
| `log-salvage-lacks-pending-entry` | An agent restarts with a pending entry, and later loses its manifest while it has the last copy. | The entry is then only in the manifest. `restorePendingEntries` in `replicastore/copy_pending.go` finds no record. |

The first two have one root. **`Log.Start` is no measure of the disk's progress.** It moves only with an attachment or a change of members, so it is zero for the whole first
life of a VM, and an empty replica then "has the history". Review every reader of `HasFullHistory`, `HasBackedHistory` and `hasHistory` with an open log in mind.

The existing scenarios missed the first defect because those with a lost disk have at most one spare host, and two are needed. They missed the second because no scenario combines
a notice with a partition of the writer.

@@MORE@@

## The real programs

@@REAL@@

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

@@SUS@@

## What was not checked

- The successors of `replicastore`'s tests were not compared with their originals, and neither were the Go tests that replace tests of `blockstore`.
- Package `conversion` and the engine below `Copy` (journal, slots and tables) got no fault. The former was read once.
- The scenario harness has three voters that never fail and store no replica. On real hosts the holders vote, so a script that stops three holders at once also stops the group.
- The real runs had no QEMU guest, no partition, no rollback, no damage, no outage of the store and no forced recovery under load. A copied image drops whole unsynced writes, and tears none.
- Growth, imports, clones and restores from the bucket were only read.
