# An undo reverted an update other than the latest

An independent test of the commands (a model) found two more ways in which `evac rollout undo` served old disks and exited with 0.

| Showed as | Cause |
|---|---|
| After an update had failed in its surge VM, or its failed canary was deleted, the undo reverted the update before it. | An update left a trace only in the VMs whose rollouts it had begun. |
| An update of one entry had the ID of an abandoned one, so its undo also reverted another entry. This was a regression of the [single ID for all entries](scope-of-an-undo.md). | A rolled-back VM counted as left behind whenever its image was equal, and nothing recorded that its change was given up. |

Both came from inferring an update from rollouts. `evac apply` now records it: before any change it gives each VM that it will roll a *pending update*, which that VM's next rollout clears.
It does the same for a VM with a rollout that it will replace, and marks an unfinished change that its manifest lacks as abandoned.

- An undo reverts nothing if a pending update is later than the latest rollout of the selected VMs.
- An ID continues only for a VM with an unfinished change of that ID, and only with the same specs or the same new image. The creation times and the count in the ID are no longer needed.

A label would have needed no new format, but labels are part of the spec, and have DNS names. Marking every VM of the manifest was rejected, because an update of one entry would then block the undo of another.

An update leaves no trace once all VMs that it has selected are deleted or replaced. An undo then reverts the latest update of the remaining VMs.

## Cost

One field of the VM's record, one operation, the call `SetPendingUpdate`, and one Raft write for each VM of an update. An update does not begin while the group of one of its VMs has no leader.

## Tests

`TestUndoRevertsNoEarlierUpdateAfterAFailedSurgeVM`, `TestApplyWithoutAFailedChangeAbandonsItsUpdateOnce`, `TestFindSupersedingID`, `TestPendingUpdateLastsUntilTheNextRollout`, three new cases of
`TestChooseIDContinuesOnlyAnUpdateThatHasLeftAVMBehind`, and the scripts `undo-after-failed-surge-reverts-earlier-update` and `update-continues-abandoned-one`.
