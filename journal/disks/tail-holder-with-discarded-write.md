# A tail holder with a discarded write forgot its tail

**Found by** seed 14000222 of the random simulation at ce79133. It was not shown on real processes.

**Symptom.** A disk has one complete replica, and the VM's host holds the [tail](tail-copy.md). That host is cut off and stores one more write, which the takeover discards.
The complete replica crashes, and the tail holder and a former holder return. The disk stayed lost, although these two stored every acknowledged block.

**Cause.** The takeover's batch does not follow the holder's last one, so `prepareAppend` opened a new gap, although `batch.Previous` lay within the tail.
`State.Base` moved past the former holder's last batch, and `canMergeWith` refused that copy. A second takeover that discarded the empty batch of the first did the same.

**Fix.** The journal record of the takeover's batch also restores the discarded blocks from the [undo log](undo-log.md), and keeps the gap (`replicastore/revert.go`).
One record makes that atomic across a crash. It needed two changes to the log:

- A replica that has copied a tail must also [copy the values](undo-log-at-end-of-rebuild.md) beneath its batches in flight. Without that, the randomized test restores outdated blocks.
- The log lacked a value that one write in flight had written and the next had replaced. A replica with a gap now reads it when it applies the second.

| Rejected, not built | Why |
|---|---|
| Only keep `Base` | The discarded blocks would count as current. |
| Mark the discarded stamps, and let the merge restore their blocks | Every copy, summary and merged batch would need the rule, and the state names only four earlier writers. |
| Store a block that the log lacks as corrupt | No former holder can prove it current, so the merge would not end either. |

**Cost.** That takeover waits for the restored blocks. No format changes.

## What remains

The replica opens a second gap as before if the log lacks a value of the tail: at cluster version 2, after damage, or if the takeover's head lies inside a merged batch.
The disk then depends on its complete replica until the rebuild ends. [Large discards](discard-beyond-undo-log.md) no longer have that effect.
`TestTailSurvivesTakeoverInsideMergedBatch` is marked as expected to fail.

A merged batch lacks a value that one of its batches has written and the next has replaced. The takeover's head lies inside it only if the takeover has missed the replica that supplied it.
A complete one remains a merge source, so the loss of the disk takes that host too.

| Option, not built | Why |
|---|---|
| Split the merged batch when the writer sends its parts | The writer does not send a part that was acknowledged before the replica joined. |
| Acknowledge no batch that the replica has only as such a part | The writer acknowledges in order, so it would never reach the last part. |
| Fetch the batches one by one | Each rebuild under load would delay writes by up to three more requests, and a takeover sends merged batches too. |

## Tests

`TestReturningTailHolderWithDiscardedWriteMergesAfterTakeover` was marked as expected to fail. `TestTailSurvivesTakeoverThatDiscardsItsLastBatches` and
`TestCopiedTailSurvivesTakeoverThatDiscardsItsLastBatches` compare the merged disk with a model, after power losses. `TestTailSurvivesTakeoverBetweenOverlappingWrites` covers the second change.
