# Successors of the first protocol's regression tests

## Problem

Package `blockstore` has about 240 tests, and most of them repeat a sequence of faults that once lost a disk. They end with that package. They cannot be
moved, because they call its internals and assert its roles: who is a tail holder, a former copy or a verified replica. The log protocol has no such roles,
but the same faults can still lose its data.

## Options

| Option | Verdict |
|---|---|
| Rely on the random seeds | Rejected. Several sequences need four aimed faults, and thousands of seeds had passed beside the losses below. |
| Run the old tests against both protocols through `diskservice.Service` | Rejected. Almost every one waits for a role or writes a batch by hand. |
| Port each to a Go function | Rejected. That is 7,000 lines again, each with its own choice of blocks to check. |
| Short scripts over one oracle | Built, in `internal/disk/diskservice/testdata/scenarios`. The oracle knows the possible values of every block, and each read and each inspection of a host's synced files is compared with it. |

**A scenario has the name of its old test without `Test`.** If it stands for further tests, its comment names them. The tables below have the rest.

## Differences from the old tests

| Old | New | Reason |
|---|---|---|
| A few blocks were compared | Usually all, with one value per write | |
| "The record lists hosts X as complete" | The synced files of those hosts, or of as many hosts, have every block | The record is a report. Its conditions only time the next fault. |
| A held rebuild slot, which let first copies pass | The failpoint `disk-fill` stops all background fills, and the script resumes them | Small fills take no slot. |
| Batches and record commands written by hand | The faults that cause them | |
| A write in flight must be kept, or must be dropped | Either, but the first read of a later writer is final | Both outcomes are correct. |
| A rolled-back disk must not attach | A read must fail or return the acknowledged value | A merge may prove single blocks. |
| Half of the tests let the Raft group follow the replicas | Three hosts without replicas vote | The simulation covers voters on replica hosts. |
| `ForceRecoverDisk` | The real `recovery.ComputePlan`, and its selection | |
| Counters and problem reports | Not asserted | They are no lost data. |

These successors are weaker than their originals:

| Scenario | Difference |
|---|---|
| `QuarantinedCopyIsFreedOnlyAtFullStrengthOrDeletion` | Two other copies now justify the deletion, so the scenario leaves one. |
| `OperatorRestoresFormerCopyAfterUnfinishedTailCopy` | A merge saves no replaced values. The result is the newest surviving value of each block, and not the older image. |
| `OperatorSalvagesQuarantinedLastCopy` | It lacks the variant with a damaged journal record; see `TestLostJournalRecordLeavesAnOlderCopyThatCannotDenyEntries`. |
| `IntermittentlyFullStorageAndOneCrashLoseNoWrite` | Twelve fixed sequences replace six random ones. `TestRandomFaults` also fills volumes. |
| `LostFenceRequestLosesNoAcknowledgedWrite` | The old writer tries after the takeover. `TestSealAloneRejectsTheEarlierWriter` has the earlier moment. |
| `RevocationKeepsIntactCopyOfCorruptBlocks` | Its writes are sequential, and not concurrent with the script. |
| `UploadWhosePinEndsIsStillTheDiskAtOneWrite` | Nothing ends the pin from outside. |
| `ReturningTailHolderMergesAfterTakeover` | One cluster per run instead of eight. |

## The three known bugs of the undo log

| Bug | Scenario |
|---|---|
| `takeover-from-damaged-replica` | `FormerCopiesRepairBlocksAfterTakeoverFromDamagedReplica`, last variant |
| `rebuild-during-large-discard` | `RebuildThatJoinsDuringLargeDiscardCopiesReplacedValues` |
| `discarded-write-beyond-undo-log` | `TailSurvivesTakeoverInsideMergedBatch` |

All three passed at the first run.

## Tests of `blockstore` without a scenario

| Old test | Successor or reason |
|---|---|
| `RandomFaultsKeepBlocksLinearizable` | `TestRandomFaults` |
| `PromotionRequiresSourceOnLocalChain`, `GapStartIsStored`, `SurveyAsksAgainBeforeItCallsReplicaOutdated`, `LagTimeoutStartsAgainAfterWriterHasAdvancedReplica`, `NoRebuildMovesWhileNoReplicaIsTrusted` | Cannot exist: there is no promotion, no chain, and no removal of a replica as outdated. Holes are stored with their blocks (`TestCopiesMatchTheHistoryAcrossPowerLossesFailuresAndDamage`). |
| `DelayedAdditionSkipsHostThatWasRemovedSinceItsPreparation` | Cannot exist: an addition claims nothing about the copy. `TestCopyIsNotDeletedOnARecordBeforeOneThatARequestHasNamed` has the remaining race. |
| `RepeatedBatchInvalidatesConfirmationsOfLaterBatches` | Each acknowledgement names an incarnation: `TestRestartedMembersRejectTheEarlierWriterWithoutASeal`, and the scenario `ReplicaThatIsRolledBackDuringWriteServesNoOldValue`. |
| `TakeoverChoosesAnotherHeadIfEveryReplicaHasAdvancedSinceItsSurvey` | Cannot exist: a fill brings only committed values. |
| `QueuedDiscardIsSplitOnlyBesideRebuildingReplica` | Cannot exist: no discard is split. |
| `ComparisonWithPeersRestoresMissingWrite` | `TestScrubRepairsAWriteThatACopyClaimsAndLacks` |
| `OnlyAnImportAttachesAPartialImport` | `TestOnlyAnImportAttachesAfterAnUnfinishedOne` |
| `DeviceReadsItsWritesAndRejectsInvalidRanges`, `DiscardedBlocksStayZeroAndAreNotAllocated` | `TestWritesAndDiscardsOfAnyLengthAreRead` |
| `RefusedGrowthChangesNothing`, `AttachmentRepeatsALostGrowth`, `FormerCopyOfGrownDiskStaysWithinCapacity` | `TestGrowthReservesSpaceAndAppliesToTheNextDevice` and `TestFillGrowsACopyThatHasMissedAGrowth` cover a part. |
| The four `HeldOwner` tests | `TestHeldWriterSendsAWriteThatAReplicaRejects` |
| `OnlyRepairUsesDiskReserve`, `PreparedReplicaIsFreedWhenItsGroupCannotBeReached`, `CreateAndDeleteLeaveNothingBehind` | `TestOnlyReplicasOfExistingDisksUseTheReserve`, `TestPreparedCopyThatNoRecordAddsIsDeleted`, `TestDeletionFailsTheDeviceAndFreesEveryHost` |
| `RevokedHostKeepsLastFullReplicaUntilDeadlineIsNear` | The scenario `HoldersAreReleasedAfterCopyingOnlyTheTail` |
| `OnlyAnOperatorContinuesCheckpointsAfterThoseOfAnotherRecovery`, `SurvivingRecordProvesCheckpointWithoutLineage` | They have scenarios of the same names. |
| `LateReplicaStaysWhileAllDisksAreSlow`, `WriterKeepsReplicaThatIsSuspectOnlyFromEndedPartition`, `FailedWriteOfWholeExtentMakesReplicasReadOnly`, `UndeletableReplicaIsNotCountedOnceItIsRedundant`, `HostRefusesThirdCopiesForGrowingTimeAfterStorageFailures`, `ControllerFixesZoneSpreadOnce`, `ZoneSpreadReturnsWithin30SecondsOfLongCordon` | Not ported. They concern placement and churn, and lose no data. |
| `RepairYieldsToMigrationsOnlyForSmallDiskWithTwoSafeReplicas`, `LastCopyTimeCoversOnlyDisksWithoutAStableReplica`, `LastCopyKeepsItsSlotBesideEarlierOnes`, `CopyThatWaitsForUplinkKeepsItsExtentsInFlight`, `SecondCopiesUseEveryUplinkUntilTheLastEnds`, `StreamsAndWindowFollowLinkRateAndRoundTrip`, `WindowLimitFollowsOnlySlowLinks`, `BatchEndsAtExtentBoundaryUnlessThatDelaysWrites`, `WriteDoesNotWaitForTheBatchBeforeIt`, `HostReadsOneCheckpointAtATime`, `ScrubOfFullHostEndsWithinHours`, `RebuildOfLargeSparseDiskSpansSummaries` | Not ported. They concern speed and the old implementation's parameters. |

## Tests of `replicastore`

The engine stays, and so do the tests of its journal, tables, space, salvage and version 1. These files test the type `Replica`, which `Copy` replaces:

| Old files | Successor or reason |
|---|---|
| `undo_test.go`, `undo_copy_test.go` | There is no undo log. `TestDroppedEntriesChangeNoBlock`, `TestUndecidedEntriesOutlastALaterWriter`, `TestDamagedPendingEntryIsNotServedAndCanBeStoredAgain`, and the scenarios in `merges.txt` with a discarded write |
| `former_image_test.go`, `first_copy_test.go` | A merge replaces no value by an older one, so it saves none. `TestPartialCopiesMergeInEitherOrder` |
| `rebuild_test.go`, `discard_copy_test.go`, `absent_test.go`, `replay_test.go` | `copy_fill_test.go`, and the scenarios in `damage.txt` and `checkpoints.txt` |
| `chain_test.go` | `TestSealRejectsEarlierWritersUntilTheIncarnationEnds`, `TestSealRejectsAnEntryThatIsBeingStaged`, `TestInvalidEntriesAreRejected` |
| `model_test.go` | `TestCopiesMatchTheHistoryAcrossPowerLossesFailuresAndDamage` |
| `read_only_test.go`, `lost_frame_test.go` | `TestFullVolumeIsSealedReadAndCopiedWithItsPendingEntries`, `TestLostJournalRecordLeavesAnOlderCopyThatCannotDenyEntries` |

## Results

The first complete run failed 22 scenarios. The worst deleted all three replicas of a disk: during transient read errors under a notice, each replica reported its
unreadable blocks as lost, and so two empty successors had "everything that it has". No random test had read errors. Several others lost a disk at a deadline that the first protocol met,
or left a disk unrecoverable after the loss of a manifest.

My first oracle read the files at the stamp `Applied`, and so missed acknowledged writes that were still pending entries. It now tries each pending entry as the commit point.

All scenarios take about 150 s of CPU time. `make disk-scenario-test` runs them.

## After the independent comparison

[It found](independent-check-of-the-gate.md#successors-that-are-weaker-than-their-originals) more scenarios weaker than their originals. They now require what those did, apart from these:

| Scenario | Remaining difference | Reason |
|---|---|---|
| `FullCopySuppliesLostObjectsAfterRecoveryFromBackedReplica` | The first recovery must fail, and a second one succeeds. | A replica whose objects are lost is no whole disk. The original bypassed the planner, and reported success. |
| `CopyOfIndependentRecoverySuppliesNoOutdatedBlock`, `OperatorMergesSnapshotsOfCompleteAndRebuildingReplica` | The recovery without a source must fail, and a named one succeeds. | The planner sees two histories, or high-water marks after both copies. |
| `WitnessDoesNotConfirmReplicaBehindDamagedOne` | After the loss of the table beside a rolled-back replica, the last write may be unreadable. | That is damage and a rollback. The undo log had the block only until the next write. |
| `BackedReplicaUsesItsCheckpointAfterSecondRecovery` | No variant has manifests of version 2. | A copy in a later branch cannot have written them. The planner's table test has the converted case. |
| `NoticeToAllHoldersMovesDiskWithoutStall` | The files are read after every sixteenth write, and the record after each. | Time. The original read only the record. |
| `PinnedCheckpointIsTheDiskAtOneWriteAndOutlastsCompaction` | The variant that waits for the collection does not delete the disk. | The other variant does. |

These rows were closed later, as far as the protocol allows:

| Scenario | Now |
|---|---|
| `FullCopySuppliesLostObjects…`, `CopyOfIndependentRecovery…` | `FullCopySuppliesObjectsThatAreLostAfterTheRecovery` and `OnlyTheRightBranchSuppliesObjectsThatAreLostAfterTheRecovery` have the originals' claim: after a successful recovery, a returning copy of the right branch supplies the blocks without an operator. They lose the objects after the recovery, because the planner refuses a source without them. |
| `OperatorMergesSnapshots…` | Unchanged, and stricter than the original: the high-water marks prove a loss, so the operator must name the source. |
| `WitnessDoesNotConfirmReplicaBehindDamagedOne` | **Still weaker in one variant,** which has damage and a rollback. The original read the write from the undo log, which no longer exists. A wrong value still fails the scenario. |
| `BackedReplicaUses…` | Nothing is missing. The original's variant of version 2 was an expected failure. |
| `NoticeToAllHolders…` | The files are read after every write. |
| `PinnedCheckpoint…` | The variant that deletes the disk runs the collection of a deleted VM, and requires that exactly the pin's objects remain. |
