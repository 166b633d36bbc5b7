# One checkpoint service for both disk protocols

## Problem

Under the new protocol a checkpoint was a source and an upload existed, but nothing called it. Scheduling, the comparison with the bucket, collection, the scrub, pins and the
usage report were methods of `blockstore.Store` and its workers. The new upload already repeated the old one's passes and commit, and had drifted: it ignored
a change of the bucket's history, never collected an object, and stopped for good at a lost block.

## Options

| Option | Verdict |
|---|---|
| Copy the old files, and adapt them | Rejected. They hold the rules that keep an old data directory from deleting later objects, and each fix would be needed twice. |
| One interface with the union of both replicas' methods | Rejected. Generations, lineage and the VM's import state mean nothing to a copy, and holes mean nothing to an old replica. |
| Share the service, and let each protocol supply only its proof of a state | Built: `checkpointer.Replica` and `checkpointer.Source`. |

What differs is small. The old source pins first and then waits until no takeover can discard the batch. The new one waits first, until the pending entries are decided, and
its pin needs no confirmation. The old fetch of absent blocks stays in `blockstore`, because a fill replaces it.

## What the new protocol needed beyond the move

- **Uploaders.** The old order takes the complete replicas. A copy whose only hole is in the checkpoint is not complete, but after a wave of revocations it may be the
  only one with the latest writes. The order therefore has every replica that receives entries, and each decides from its own coverage. The others ask an
  incomplete predecessor at once, where they wait 10 s for a complete one.
- **Reads during an outage of the store.** A replica answered "no proof" after its fill had failed, and a reader turns 30 s of such answers into an I/O error. A replica
  now returns the error of the source, so the guest waits. This was found by reading the code.
- **A fill that finds a lost object** commits a request for a rewrite, and each change of the record woke the fill. Only a new version or a new checkpoint does so now.
- **Lost blocks.** A block is uploaded as corrupt once every listed replica and the checkpoint have answered a fill for it without a value.
