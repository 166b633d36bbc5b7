# A prune deleted the only member of an entry

An independent test of the commands (a model) lowered `count` to 1, so that `db-2` stayed, and undid the update. The next `evac apply --prune` deleted `db-2` with its disk, created an empty `db-1`, and exited with 0.
Deleting `db-1` by hand before lowering `count` had the same result.

It was a regression of the [fix for unrelated VMs](members-beyond-the-count.md): a VM above the count without `evac-member-of` had to resemble a known member, and there was none. The undo had removed the label, because the rollout had added it.

- Such a VM may also resemble the entry itself.
- An apply that would create a member and prune a VM with a member's name is refused. That rule holds whatever the comparison misses.
- The label is added before the rollout, so neither an undo nor a rollback removes it.

Adopting every such VM into a vacant number was rejected: it would give an unrelated VM the entry's image. The cost is a refusal if one apply changes the image after the lower members were deleted by hand.

Tests: `TestChangesOfAGroup`, `TestApplyCreatesNoMemberWhileItPrunesAPossibleOne`, `TestMemberLabelPrecedesTheRollout` and the script `prune-replaces-only-member`.
