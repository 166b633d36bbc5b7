# An undo reverted the wrong VMs and the wrong settings

Independent tests of fleets, of a user's tasks and of the operator's tools (models) found these. All but the last two exited with 0.

| Showed as | Cause | Fix |
|---|---|---|
| The undo of one VM's resize gave two other VMs their disks from before an earlier update. | An ID continued whenever the spec's hash was equal, even if that update had finished. | It continues only if it has left an outdated VM behind. |
| Only the last entry of a manifest was reverted. | Each entry had its own ID. | One `evac apply` has one ID. |
| Surge VMs, and VMs that the update had created, kept the bad image. | They have no rollout. | The undo deletes the former, and fails with the names of the latter. |
| An undo deleted scheduled snapshots and removed ingress rules. | It restored the whole former spec, however old. | A rollout keeps its spec, and the undo reverts only the fields, labels and options that still have those values. |
| After one failed undo, every repetition failed with the old error. | The undo overwrote the only record of its target. | The record keeps the target. Only failures of the current run count. |
| The image of a draining rollout, and the snapshot of a draining undo, could be deleted and were collected. | Only clones and begun imports counted as uses. | An active rollout's source counts in both places. |

## When has an update left a VM behind?

[Pending updates](pending-updates.md) have replaced this inference, and ended its remaining case.

The records had only each VM's latest rollout, so the answer was inferred. The first rule tried on paper was "an outdated VM lacks this ID". It is wrong for a VM that the update had no reason to touch,
and that someone resizes later: its undo would again revert other VMs' disks. So a VM counts if it existed when the update began, and either lacks the update's image, or fewer VMs have completed the update than it had planned.
That number is in the ID. An edit of the manifest between two attempts keeps the ID if the entry's image is the same. In doubt the ID is new, because an undo that reverts too little fails with the names, and one that reverts too much serves old data.

One case remains: a VM of a finished update is deleted, and an untouched one is then resized and rolled by the identical manifest. The update then looks incomplete, and continues.

## Cost

A VM's record keeps one more spec after a rollout.

## Tests

`TestChooseIDContinuesOnlyAnUpdateThatHasLeftAVMBehind`, `TestUndoDeletesSurgeVMsAndFailsForAVMWithTheUndoneImage`, `TestUndoRevertsOnlyWhatItsRolloutHasChanged`, `TestImageIsUsedByItsClonesAndByActiveRollouts`,
and the simulations `TestUndoIsRepeatedAfterItsFailure` and `TestSnapshotThatAnUndoRestoresCannotBeDeleted`. The first replaces a test which asserted that an equal hash suffices.
