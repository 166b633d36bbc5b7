# A failure of checkpoints that outlasted its cause

**Found by** a review of open leads (a model), and shown in the simulation. Two hosts were drained during an outage of the store and could not be released. They reported
`checkpoints_failing` after the store had returned and the disk was uploaded.

**Cause.** Only the next run of a task clears its failure, and a leaving host starts none.

**Fix.** A leaving host does not report the failures of those tasks. The staying hosts that run them do. The scrub of snapshots and images repeats a failed step after a minute, so its report ends that much later.

**Tests.** `TestFailureOfAnUploadEndsOnAHostThatIsLeaving`. A first version with one drained host passed without the fix, because that host gave up its replica.
