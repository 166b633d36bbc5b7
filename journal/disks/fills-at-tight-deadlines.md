# Fills at tight deadlines

## Problem

Two scenarios lost a disk under the log protocol at deadlines that the first protocol met. Each figure is failed runs of all runs, in simulated time.

| Scenario | Before | Causes |
|---|---|---|
| `LastCopiesSpreadOverFreeLinksWithinAShortNotice`: four disks, 3 s, 1.07 s per copy | 2 of 12 | A move to a free link lost its compare-and-swap to the writer's change of members. Its own claim then made that link look busy for a second. Also, the first source to connect took all three requests of a small disk, so second copies used the other uplinks. |
| `MergeOntoLeavingHolderPrecedesOthersIfItsSourceEndsFirst`: one extent, 17 s at 64 KiB/s | 9 of 12 | The receiver also fetched 32 blocks that its own pending entry overwrites. The stream got only 40 KiB/s, so that used up the margin. |

## Changes

| Change | Result |
|---|---|
| A move repeats its command while the list of replicas is unchanged | Alone it is worse: 31 of 100. |
| A source with a request in flight leaves the last windows to idle sources | With the first change, 0 of 60. |
| The same for every rank | Rejected. `WaitingRebuildsMoveToFreeLinks` failed in 28 of 30 runs, with about 9.5 s per copy instead of 6.4 s. I did not find why. It applies only to first copies. |
| Blocks that a pending entry writes are claimed last | 1 of 20. The three requests of a source race to its stream, so a later claim can be answered first. |
| They get a transfer of their own, after the other blocks | Built. |
