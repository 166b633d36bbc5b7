# Replicas on a host that cannot write

## Problem

After a write error the engine closed its replicas until a replay succeeded. A replay writes blocks, tables and the
manifest, so on a full or read-only file system it never did. Deletions needed a journal record, so no space came back.
`TestDiskLeavesThreeFullHoldersUnderNotice` ended with a lost disk although three copies were intact, and a restarted
holder did not start at all.

## Options

| Option | Result |
|---|---|
| Keep serving the replicas in memory | Rejected untried. A record may be half applied, a failed writeback may have dropped blocks that only the journal still has, and a restart gains nothing. |
| Reserve space in a ballast file | Rejected untried. Whatever filled the volume takes the space again, and it does nothing for a read-only mount. |
| Replay into memory | Chosen. The same replay runs on files whose writes go to a map. That holds at most the data of two journal segments. |

The engine tries a real replay every 5 s beside the read-only replicas, so a failed attempt interrupts no copy. Reads
use the page cache, because direct I/O would bypass the map. Their rate was not measured.

## The fence

A rebuild seals its source so that no writer can omit the new replica. A read-only replica confirms no batch, not even
a repeated one, so the seal matters only once it is writable again.

- In the same process, the fence is handed to the successor.
- After a restart the replica is unverified, and already read the record before its first batch. It compared only the
  writer. It now compares the set version too, and a verification by the controller sets the fence from the record.

A rollback loses a fence in the same way, so the second point also closed an older hole: a writer that had not heard
of a promoted replica could acknowledge a batch without it.

## Deletion

A deletion with the usual evidence unlinks the files without a record. If the process ends before the next manifest,
the replica returns with all extents damaged and is deleted again. Treating a replica without files as deleted would avoid
that, but would read absence as evidence. Recoveries now prefer the less damaged of two equally advanced copies.

A read-only replica is a source, and lets another one withdraw, which keeps its files. It never justifies the deletion of
another copy, or its removal by the controller.
