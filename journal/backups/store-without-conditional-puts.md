# A store without conditional puts lost a VM's snapshots

**Found by** a review of the documents (a model), and shown on the real programs by an independent test (a model).

**How it showed.** The store answered conditional puts with status 501, and delayed one put of a head while `evac apply --allow-replace` ran. The new VM had no snapshot, and the bucket no block object. Nothing was reported.

**Cause.** The S3 client silently switched to unconditional puts, and nothing detected a store that ignores conditions. The delayed update then overwrote both objects of the head, without the inherited pins. The collection trusted that head.

**Fix.**

- `VerifyConditions` makes two puts that must be rejected, one for each kind of condition. `evac init` and `evac cluster set` refuse a new store that fails. New credentials for a store in use are still accepted.
- Each collection repeats the test. Unless it passes, deletions are recorded, and no object of a deleted VM or image is removed. A failed test is reported as `checkpoints_failing`, and `evac cluster retained delete` is refused.
- An update reads the second object again before it writes it. One delayed put then loses nothing, even on such a store. This does not cover two delayed puts, which is why the collection stops.

| Rejected | Why |
|---|---|
| Failing every conditional put on such a store | Specs would no longer reach the bucket of an existing cluster, so its restore would get worse. |
| A new probe object for each periodic test | An outage leaves those behind. Rejected puts of the claim's own content leave nothing, and two leaders cannot disturb each other. |
| Keeping the superseded checkpoints of existing disks too | Their deletion rests on the disk's Raft record and on no head, and the bucket would grow with every write. |

**Cost.** One read and two rejected puts per 30 s in a cluster, and one more read per change of a head. A store that answers 501 gets each conditional put twice.

**Tests.** `TestStoreWithoutConditionalPutsFailsTheVerification`, `TestDelayedUpdateKeepsALaterOneOnAStoreThatIgnoresConditions`, `TestNothingIsCollectedWhileTheStoreIgnoresConditions`.
