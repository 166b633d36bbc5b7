# A frozen volume kept a notice from its host

An independent test of the disks (a model) froze a host's `disks` volume during writes. `evac host show` and `/metrics` hung, `evac host revoke` timed out, and four VMs
restarted at the deadline.

## Cause

A replica's mutex is held during a write in place. The host's status took it for every replica, for the copy's status and for the size of its checkpoint delta.
The client reads that status before any change of a host, for its revision.

## Fix

Each release of the mutex publishes an immutable summary of the copy, and both questions are answered from it. The rows of the table have a lock of their own, which is never held during I/O,
for the one estimate that must scan them. The summary is published before a new branch or the end of a conversion becomes visible, so no caller sees the coverage of the former state under the new name.

| Option | Why not |
|---|---|
| A second method for reports only | Five callers had the mistake, and the next would have it again. |
| `TryRLock`, with the whole disk as the estimate | A busy replica holds the mutex often, so the projected copy time would jump between the delta and the disk's size. |
| No mutex during the write | Readers and pins rely on it to see a block and its entry together. |

## Cost

One allocation of about 250 bytes per release of the mutex.

## Test

`TestCopyIsDescribedWhileAWriteInPlaceHangs`.
