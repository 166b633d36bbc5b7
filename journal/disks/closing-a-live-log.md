# A leader may close the log of a writer that still runs

## Problem

Only the writer changes the members of its log. If it dies without a successor, a member on a revoked host could never be deleted, so the leader must close the
log. But a leader cannot tell a dead writer from a partitioned one, and a guest must not lose its disk because of a timeout.

## Options

| Option | Verdict |
|---|---|
| Close with an ordinary attachment | Rejected. A wrong guess would fail the device, and restart the guest. |
| Wait until the VM's group has evicted the owner | Rejected. An import has no guest, and the disk would depend on a second group. |
| Raise the attach count, and keep the attach ID | Built as `SuspendWriter`. A device that finds its own ID in the record knows that nobody has written, and takes the log over again. |

Without the flag `Log.IsSuspended`, the repetition of an attachment whose response was lost would take the leader's attach count for its own.

The first plan was to repeat all writes that were in flight. That is not linearizable: if the end includes two writes of one block, a read returns the second, and
after the repetition of the first returns that one. The device therefore acknowledges the writes that the end includes, and repeats only the others.

The leader closes at once if the owner's host denies having the device. If that host has failed, it closes only when the log needs other members, and 2 s later,
because the successor's takeover usually comes first. It also closes the log of a writer that answers, [if that cannot move it](writes-after-the-log-start.md#rules).
