# A checkpoint when writes are applied after their commit

The old upload pinned blocks that might never be committed, and then asked every replica whether it had them. With
the new protocol every block is committed, and the opposite problem appears: an acknowledged write can still be pending. A
checkpoint taken at once would be a valid older state, but a snapshot must have every write that was acknowledged before it.

| Option | Verdict |
|---|---|
| Ask the writer for its commit point | Rejected. The writer may be dead, and then only a takeover knows. |
| Pin with the pending entries laid over the blocks | Rejected. The uploader does not know which of them are committed. |
| Wait until the entries that are pending now are decided (chosen) | A member in its recorded incarnation has every acknowledged entry. The commit point arrives within a second, and a takeover decides the rest. |

A replica outside the log, or one that has restarted, therefore refuses to upload while the log is open.

The record is read before and after each pin, and must have the same version. Otherwise an import could have begun and ended
in between, and the checkpoint would have a part of it without saying so. Comparing across the whole upload instead would
fail every long upload during which the members change.

As a source, a checkpoint needs no rule of its own: it stores every block and every discard with its stamp. A lost object
counts as an answer that covers nothing, and an outage as no answer, so only the first can make a disk count as lost.
