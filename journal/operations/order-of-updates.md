# An undo took the wrong update for the latest

Independent tests of the operator's tools and of the clients (models) found six more faults after [pending updates](pending-updates.md). The first five exited with 0.

| Showed as | Cause | Fix |
|---|---|---|
| After an apply that changed only `priority`, the undo gave the VM its disk from before the last image. | Only rollouts and replacements were recorded as updates. | Every change of an existing VM's spec is recorded, once the cluster has had a rollout. The undo then refuses. |
| After the undo of one VM of an old update, the next undo reverted that update for all VMs. | Updates were ordered by their rollouts' start, which an undo renews. | An undo inherits the time of the rollout that it reverts. |
| A repetition that also raised the memory of a completed VM made the undo leave that VM on the new image. | The second rollout overwrote the only record of the former disk. | A further rollout of one update carries the earlier target, also through its own rollback. |
| Removing the key `update` made `--prune` delete a member and create an empty one. | The label `evac-member-of` counted only with a policy. | It always counts. A test had asserted the deletion. |
| After a recovery from a voter that had missed an update, the undo served the disk of two updates ago under the newest image's name. | The recovery took the spec from the bucket, and kept the outdated record's rollout. | It records an unknown later update, so the undo refuses. Dropping the rollout would have let the undo select an earlier update of other VMs. |
| A delayed request of a failed apply blocked the undo of the next one. | `SetPendingUpdate` had no precondition. | It names the rollout that its caller has seen. A revision would have failed an apply for any unrelated change. |

A replacement ended the record that held its pending update, so `evac apply` now gives the update to the new VM too (`TestReplacingVMGetsTheUpdateOfItsPredecessor`).
An apply that only creates, deletes, starts or stops VMs is no update, so that scaling does not block an undo.
The rule for whether an undo has an effect existed in the client and in the cluster. The API now reports it as `can_undo`.

An independent test of these fixes (a model) found two gaps. Without `update`, an unlabelled VM above the new count was no member, so a prune deleted it and kept a higher, labelled one; members are now recognized alike with and without that key.
And the undo skipped a VM whose settings the update had changed without a rollout, and exited with 0. No record has its former settings, so the undo fails with its name (`TestUndoFailsForAVMThatItsUpdateHasChangedWithoutARollout`).

**Considered.** A new ID for the repetition in the third row would have been simpler, but the undo would then have reverted half of what the operator regards as one release.

**Cost.** One Raft write for each VM whose settings an apply changes. Such an apply changes nothing while the group of one of those VMs has no leader.

**Tests.** `TestUndoRevertsNoEarlierUpdateAfterOneWithoutARollout`, `TestPendingUpdateLastsUntilTheNextRollout`, `TestRecoveryOfAnOutdatedRecordSupersedesItsRollout`, the simulations `TestUndoOfOneVMMakesNoEarlierUpdateTheLatest` and `TestUndoRevertsAllRolloutsOfOneUpdate`, and the scripts
`undo-after-settings-reverts-earlier-update`, `undo-of-one-vm-reorders-updates`, `second-rollout-loses-undo-target`, `undo-after-recovery-serves-older-disk`, `prune-without-update-replaces-member` and `delayed-pending-update-blocks-undo`.
