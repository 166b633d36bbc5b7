# A promotion and an attachment that waited for each other

**Found by** an independent test of the disks (a model), on real processes. All holders had full volumes and got notices. Three new replicas copied the whole
disk and stayed `rebuilding`. At the deadline the disk was lost, also for `evac vm recover`. Without notices the VM stayed `pending`, and that command exited with 0.

**Cause.** An [earlier fix](replica-discards.md) kept a replica that is ahead of its source from being promoted during an attachment. Only the new replicas
could store the write in flight, and the attachment needed a complete one to store it. The refusal also preceded the step that records a finished copy, so
nothing could use the copy without its source. The recovery took a trusted replica for a usable one.

**Fix.** A finished copy closes its gap before it waits, and so completes itself if the source fails. It does not wait for a source that is read-only or
leaving, nor for more than 30 s. A recovery waits for a trusted replica that can write.

Removing the wait altogether was rejected: an attachment that has chosen the source's head would discard the promoted second copy.

**Cost.** An attachment that continues after such a promotion may resynchronize that replica once more.

**Tests.** `TestTakeoverFinishesWhenRebuildsAreAheadOfFullHolders`, `TestWholeReplicaAheadOfItsSourceIsPromotedIfAttachmentDoesNotFinish`, `TestForcedRecoveryFailsWhileEveryHolderIsReadOnly`.
