# A merge took the checkpoint of another recovery

**Found by** the scenario `CheckpointOfIndependentRecoverySuppliesNoOutdatedBlock`, once [uploads deleted nothing](upload-before-the-block.md) without an answer of the VM's group.

**How it showed.** `evac vm recover --source` named a backed replica. The disk then had an old value in one block, although a checkpoint in the bucket had the acknowledged one.

**Cause.** A merge took the checkpoint with the highest version that lay in its history. An independent recovery from older files had uploaded those files unchanged. That checkpoint
was a prefix of the history, and had a higher version than the one which the replica needed. The merge so was partial without need. Usually the next upload had deleted the prefix.

**Fix.** Versions order only the checkpoints of one branch. The merge takes the latest of each branch, and of those the one that reaches furthest.

**Rejected.** Letting the scenario's uploads delete again would have hidden the bug. Sorting by stamp alone would accept a checkpoint that a successor in its own branch has discarded.

**Tests.** The scenario failed in 15 of 15 runs before. `TestMergePrefersTheLaterStampOnlyBetweenBranches` is new.
