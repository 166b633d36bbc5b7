# A confirmed snapshot was deleted and taken again

**Found by** an independent test of the clients (a model), on real processes.

**How it showed.** Two calls of `evac vm snapshot create` had one name. The second exited with 0, and the guest wrote a block. The first, whose downloads had broken, then deleted the snapshot and took it again.
After broken connections, the command also advised deleting an intact snapshot.

**Cause.** [The verification](snapshot-verified-before-success.md) pinned first, and took a pin of its own call for unknown to others. Any call or listing could see it. It also counted an interrupted read as damage.

**Fix.** The call holds an unnamed checkpoint, reads it, and only then gives it the name, with the new command `PinHeldCheckpoint`. No path deletes a snapshot any more.
A repair needs two failed reads a second apart, and the advice to delete needs two replies that the object is lost.

Deleting only after such a reply was rejected: one wrong 404 would still destroy what another call has confirmed.

**Cost.** Two more commits per snapshot. An interrupted call leaves no snapshot, and its hold keeps objects for up to 10 minutes. Lasting interruptions still cause one upload of the disk, because SeaweedFS reports damage that way.

**Tests.** `TestConfirmedSnapshotOutlastsAnOverlappingCallThatFindsDamage`, `TestInterruptedReadsDoNotCondemnASnapshot`, and the scripts `overlapping-call-retakes-snapshot` and `interrupted-reads-condemn-snapshot`.
The first test passed without the fix at first: it delayed the read of an upload, which checks the ends of its parent's objects.
