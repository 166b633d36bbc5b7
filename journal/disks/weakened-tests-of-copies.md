# Tests of copies that had been weakened

**Found by** a review of the changes to tests (a model). None hid a bug.

| Test | Finding | Now |
|---|---|---|
| `revokeAndCrash` allowed 59 s of a notice of 60 s | Only the full fleet needs that. It has no space for third copies, so its hosts keep theirs until 5 s before the deadline. | 50 s again. The full fleet must have its second copies by then, and is released by 57 s. |
| The deadline search excused a run in which every host had ended | The excuse could hide any other cause of that run's loss. | The script is repeated with replacements after 5 s, and must pass. |
| `HoldersAreReleasedAfterCopyingOnlyTheTail` needed compressible data | Holders wait for the verification of the checkpoint, which takes 96 s at 16 KiB/s. Compressed objects ended it at once. | Random data. It requires the copies 7.5 s before the deadline, and their removal 3.5 s before it. |
| `CheckpointsContinueAfterABlockOfTheTailIsCorruptOnEveryReplica` did too | The read fails after 66 s: 24 s of download, the passes, and 30 s in which all replicas must deny the block. Its timeout was 60 s. | Random data, and 90 s. |
| `TestFillOverSeveralStreams` had failed once | It broke a stream after 50 ms, and expected a new one. With short random latencies the stream has answered all its requests by then. A delay of 80 ms failed 30 of 60 cases in that way, and 120 ms all. | It breaks the stream after the first answer. |
