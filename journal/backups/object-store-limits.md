# Limits of the object store that break no promise

A review of the journal (by a model) listed these. Each was read against the brief and the documents, and none was changed.

| Limit | Why it stays |
|---|---|
| A disk without any replica is restored from its checkpoint only in another cluster. | The checkpoint lacks acknowledged writes, so a restore in place must lower the record's acknowledged stamp and discard every copy that returns later. That destroys data without evidence that it is gone. docs/disks.md promises only the other cluster, for which one host suffices. In place, `evac image import --snapshot` copies any snapshot of such a disk. |
| Objects from before a forced recovery are kept. | The recovered record may have lost a snapshot that needs them, and a host with that record may return. They grow with the recoveries and not with time, by at most the disk's objects each, and are deleted with the VM. |
| Under a quota of the store, a read of an unfetched block can wait over a minute. | Only the store has the block, and docs/disks.md says that such reads wait. Background requests already pause for them, and a full replica is preferred. The gain of the longer retries is still unmeasured. |
| The data key cannot be rotated. | See the [security limits](../security/security-limits.md). |
| A backed replica fetches the discarded extents of a trimmed disk. | It costs background time only. The replica counts as a copy meanwhile. |
