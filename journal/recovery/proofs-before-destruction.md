# What a recovery or a restore must prove first

**Problem.** Several commands exited with 0 after they had destroyed data or selected old data. Each had taken the lack of a contradiction for a proof. This table lists the commands of recoveries,
restores and deletions with what each must prove, and a test in which it refuses without that.

| Command | Deletes, overwrites or selects | Must prove | Test |
|---|---|---|---|
| `recover`, `vm recover` | A copy of a disk | [That it has the last write](proof-of-a-current-copy.md) | `TestProofOfTheLastWrite` |
| `vm recover --source` | The same | That no replica is current, and that the copy [has content](empty-best-copy.md). It names what may be lost. | `TestComputePlanChoosesActionAndSource` |
| `recover`, `catalog recover` | The replicas of a deleted VM | [A committed deletion](discarded-objects.md) | `TestRecoveryKeepsTheReplicaOfAVMWhoseObjectsWereDiscarded` |
| `recover` | A snapshot's pin | That the store [lacks its manifest](snapshots-in-the-head.md) | `TestPlanDropsPinsOnlyFromARebuiltGroup` |
| `vm delete`, a replacement | A lost disk, or a fork | The operator's consent | `TestDeletionOfAVMWithAForkedCopyNeedsConsent` |
| `host remove` | A host's return | That no lost or [missing](removal-beside-a-missing-vm.md) VM may need it | `TestRemovalOfAHostBesideAMissingVMNeedsConsent` |
| `vm snapshot restore` | A running guest's memory | That [nothing else](../backups/refused-snapshot-restore.md) prevents the restore | `TestRefusedSnapshotRestoreLeavesTheVMRunning` |
| `vm disk import` | The rest of the image's last block | That it [can keep it](../backups/import-over-a-lost-block.md) | `TestImportMustCoverABlockWhoseObjectIsLost` |
| `cluster restore` | A VM with the name | That its record [names the source](../backups/restore-beside-a-namesake.md) | `TestClusterRestoreReportsANamesakeWithAnotherImport` |
| | A checkpoint and a spec | That they are [the latest](../backups/restore-under-an-outdated-spec.md), and that the source [has ended](../backups/restore-of-a-stopped-vm.md) | `TestRepeatedClusterRestoreTakesTheLatestSpec` |

**Left as it is.** A disk's group whose majority returns during a blocked recovery can upload and collect until the VM's leader copies the block into its record. By reading, that deletes no later checkpoint: the uploader
and the collector first list the bucket, and stop with `ErrOutdatedRecord` at a manifest that their record has never committed. No run has shown a loss. Reading the VM's record first would delay every urgent upload while that group has no leader.
