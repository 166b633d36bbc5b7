# An old directory that deleted later snapshots

**Found by** an independent test of the operator's procedures (a model). A host ran alone for 75 s from a backup of the time when it was the only one.
The cluster then returned with a clean status, but the objects of a later snapshot and of the latest checkpoint were gone.

**Cause.** A [sole voter](../recovery/sole-voter.md) leads its groups from any copy of its directory. It took its collected manifest for a loss, uploaded the old disk under the next
version, and its sweep deleted whatever the old record did not list. Nothing in the bucket fenced it.

**Fix.** The bucket is the witness. Before its first upload, in each sweep and before it replaces the VM's document, a host lists the disk's objects and then reads the record.
A manifest beyond the next version proves a later history. For a disk with one replica, so does one of the next version whose predecessor is gone. The host then writes and
deletes nothing, and reports `checkpoints_failing`. `evac vm recover` accepts the old state, with the rule of every forced recovery: later versions, and no deletion of earlier objects.

A single later checkpoint beside a predecessor that a snapshot keeps looks exactly like a failed commit. The only replica of a disk then goes on, but does not delete that
checkpoint while its agent runs. Stopping there too would halt the checkpoints of a cluster of one host after an ordinary crash.

| Rejected | Why |
|---|---|
| No uploads until the sole voter's inquiry has ended | In a cluster of one host it never ends. |
| Continuing at once as after a forced recovery | The old disk would become the latest checkpoint in the bucket. |

A first attempt failed its test: the scrub recorded the missing manifest as a loss before the check, which excused it.

**Cost.** One listing per disk and uploader's start, and per change of a spec.

**Tests.** `TestOldDirectoryOfASoleVoterLeavesLaterCheckpointsAlone`, `TestOldDirectoryOfASoleVoterKeepsACheckpointThatLooksUncommitted`, `TestRecoveryResumesTheCheckpointsOfAnOldDirectory`.
