# A bad sector keeps its host from being released

**Found by** a review of the journal (a model). It is the cost that [the deletion by inventory](deletion-beside-a-lost-block.md) accepted. It is not changed.

## How it shows

A block's only value is in a sector of a leaving host that returns an I/O error. That host keeps its replica until the guest overwrites the block.

## Why every automatic end loses data

Two histories give evac the same observations for any length of time: a sector that is gone, and a device that will answer again. In the second, the value is an acknowledged write that no other
host has. Both a deletion and a release, after which the host is terminated, destroy it.

| Option | Verdict |
|---|---|
| Count the block as lost after a timeout, if other blocks are readable | Rejected. It deletes on a failed read and on age, neither of which is evidence. An earlier version did so, and dropped all three replicas of a disk. |
| Release the host, and keep the files | Rejected. A pool would terminate it. |
| Release a revoked host in the last seconds of its notice | No gain, since it ends then anyway. |

Overwriting the block ends the wait, and so does turning the host off. The manual now says so.
