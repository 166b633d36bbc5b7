# Does each fixed loss have a test that fails on the release?

## Problem

A review of release 5e8de8cd listed the bugs that lose data or give a wrong answer. Most fixes came with a test, but few entries say that the test fails on that release.
A test that passes there too proves nothing. This audit, by a model, covers all of them except those of the [first disk protocol](../disks/successors-of-the-old-tests.md) and of cluster version 2.

## Method

A small program copied each test, with the helpers that it needs, into the source of 5e8de8cd. Assertions on new API fields and problem kinds were removed, so that
it compiles and can fail only on the outcome. Each copy ran once, and its failure was read. A test that the release itself marks as failing needed no copy.

## Tests that fail on the release

| Bug | Test | Result on 5e8de8cd |
|---|---|---|
| Disks that share their hosts are admitted one by one | `TestDisksThatShareHostsAreAdmittedTogether`, `TestDisksThatShareHostsAreReportedAndRebalanced` | 6 disks admitted instead of 2, and none reported |
| No leaving host takes a last copy | `TestLeavingHostsOutlastReplicaHostsAndVoters`; scenario `DrainingHostTakesLastCopy` | No replica on a running host; marked |
| Second copies take the space of a first one | Scenario `LastCopyDisplacesSecondCopy` | Marked |
| A sender ignores the deadlines of last copies | Scenario `SendersServeLastCopyWithEarlierDeadlineFirst`, in its earlier form as a Go test | No lasting copy at the deadline |
| A damaged object outlasts the last full replica | Scenario `DamagedObjectIsFoundBeforeLastFullReplicaLeaves`, likewise | The disk cannot be read |
| A recovery beside a silent live host | `TestRecoveryWaitsForALiveHostThatDoesNotAnswer` | The VM is listed as recovered |
| A recovery beside a silent store | `TestRecoveryBesideASilentStoreServesNoOutdatedHolder` | The same |
| A recovery reverts the spec | `TestRecoveryFromOutdatedVoterTakesTheLaterSpec` | The labels are gone |
| A repeated recovery forgets a missing VM | `TestRecoveryNamesAVMThatOnlyTheObjectStoreHas` | The second run has no failure |
| A recovery drops a pending replacement | `TestRecoveryReportsTheReplacementThatItDrops` | No failure |
| A recovered VM boots on half an import | `TestRecoveryKeepsUnfinishedImportThatItsSurvivorHasMissed` | Marked |
| A stale entry takes a live VM's address | `TestRecoveredEntryOfDeletedVMTakesNoAddressFromAnotherName` | Marked |
| A deleted snapshot returns | `TestCollectionContinuesAfterRecoveryOfDeletedSnapshot` | Marked |
| A deleted VM is listed again | `TestRebuiltCatalogDoesNotListDeletedVM`, now with a store | Marked |
| A plain deletion erases the checkpoint of a lost disk | `TestLostDiskIsDeletedOnlyWithConsentAndKeepsItsCheckpoint` | The deletion succeeds |
| A restore omits a clone | `TestClusterRestoreFindsACloneAfterTheLossOfAnyObjectOfItsSpec` | The bucket lists no VM |
| A restore takes an abandoned history | `TestLaterCheckpointOfOneHistoryDoesNotHideTheOther` | It succeeds without a report |
| A snapshot shares a damaged object | `TestSnapshotThatSharesADamagedObjectIsRepairedFromAReplica` | It cannot be restored |
| A delayed drain, notice or setting undoes a later one | `TestDelayedChangeOfAHostOrASettingDoesNotUndoALaterOne` | All 6 cases are undone |
| A new agent does not wait out inherited permits | `TestRevocationByANewAgentOutlastsInheritedPermits` | It waits 1.7 s instead of 3 s |
| `host revoke` reports a warned guest as safe | `TestRevokeSaysThatAWarnedGuestCanStillRestart` | "migrated live" |
| A replacement with an unbootable image succeeds, and deletes the snapshots | `TestApplyFailsAndReplacesNoFurtherVMIfAReplacementNeverPassesItsProbe`, `TestReplacementKeepsTheSnapshotsUntilTheyOrTheVMAreDeleted` | Exit status 0; the snapshot is gone |
| A host's row in `host plan` shows no risk | `TestPlanListsVMWithoutCapacityInItsHostsRow` | A slack of 59.8 s |
| A size without a unit, or an image without a driver, is accepted | `TestMistakesNameLineAndCause` | No error |
| A large VM is wrongly warned | `TestLargeVMIsNotWarnedWhileASmallOneArrivesOnItsOnlyTarget` | It is warned |
| A released host is reported as down | `TestHostThatIsReleasedRightAfterItsJoinIsNotReportedDown` | An extra `host_down` |
| A returning host displaces its namesake | `TestNameChangesHostsOnlyAfterItsOwnerHasEnded` | The running owner is not listed |

## Tests that cannot run on the release

Each needs a field, an option or a fault that the release lacks, so only its absence there is known.

| Bug | Test | The release lacks |
|---|---|---|
| Waves in two zones leave one copy | `TestStatusCountsDisksThatTwoWavesLeaveWithOneCopy` | The count in the status. The risk itself [remains](../disks/disks-that-share-hosts.md#waves-in-two-zones). |
| A spot agent has no notice source | `TestStatusListsHostsWithoutNoticeSource` | The list in the status |
| A gateway runs without its expiry filter | `TestGatewayWithoutExpiryFilterIsAProblem` | The problem |
| `--accept-data-loss` also permits an outdated copy | `TestOnlyTheSourceOptionConsentsToAnOutdatedCopy` | `--source` |
| A restore beside the running cluster starts a second instance | `TestClusterRestoreStartsNoVMUntilItsSourceHasEnded` | The heartbeat. A script on the real programs shows the bug there. |
| `host plan` ignores a lack of CPU time | `TestPlanNamesTheVMsOfAHostWithoutCPUTime` | The measured rate |
| Slow hosts get their disks reported as lost | `TestDiskIsNotReportedLostBesideSlowReplicaHosts` | Slow hosts in the simulated network |

## Gaps

- No test crashes a recovery between the adoption of a backed replica and its report, because [those are now one command](../recovery/adopted-backed-replica.md#later).
- Within one stay on a host, [only their times](../migration/order-of-warnings.md) order a warning and an event of the VM's group. That part of the bug is not fixed, and has no test.
- The bugs that no design can fix are [limits](../../docs/guarantees.md#limits). `TestDryRunChangesNothingAndNamesWhatIsDown`, `TestDeletionReportsWhetherTheBucketHasIt` and
  `TestRequiredPreconditionsRefuseChangesThatLackThem` check what the commands say or refuse instead.
