# The final stamp travels with a live migration

## Problem

The target of a migration took the disk over like the successor of a dead writer: two Raft commits, a seal, and a copy of the last entry. The record can do the
same in one commit and without any replica if it learns the source's final stamp. The source must then commit nothing after that stamp, but the migration may still be aborted.

## Options

| Option | Verdict |
|---|---|
| The source closes its log after the migration's commit | That was the state before. The closing races with the target's attachment, and saves it no commit. |
| `Device.Stop` before the handoff, and a new device after an abort | Rejected. A pause does not wait for the disk, so the guest's requests in flight would fail. |
| Freeze the pipeline, and thaw it after an abort | Rejected. The disk's safety would depend on the VM's group never letting that target attach. |
| `Device.Suspend`, and after an abort a takeover by the same device | Built. The takeover voids the final stamp in the disk's own record, and the requests in flight continue. |

`Suspend` takes one mutex, so it adds nothing to the pause. The supervisor appends the stamp to the driver's device state, which both kinds of migration already carry.
After an abort, the guest's disk I/O waits for a takeover. The gain on real hosts was not measured; `TestHandoffNeedsOneCommitAndNoReplica` counts the commits.
