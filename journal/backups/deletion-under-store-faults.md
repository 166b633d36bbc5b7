# Deleted VMs that a restore brought back after store faults

**Found by** an independent test of the operator's tools (a model), as a lead. At cluster version 2, under faults of the store and the hosts, VMs that were deleted
26 s and 74 s before the cluster's loss came back. That run's bucket was not kept. The simulation showed three ways to this result.

| Cause | Versions | Fix |
|---|---|---|
| The store executed a failed put of the spec late, over the [emptied document](deleted-vm-at-version-2.md). That lasted until the next collection, up to 30 s. | 2 | The [marker](restore-of-deleted-vm.md) is written at version 2 too. No put overwrites it. |
| `DeleteVM` returned before the listing and the put that record the deletion. | 2, 3 | The name is freed after the marker is stored, or after 2 s. |
| While the store refused the marker, `evac status` had no problem. The document says that it reports a bucket that lags. | 2, 3 | The collection stores all markers before it deletes any object. A failure is `checkpoints_failing`, and is repeated after 2 s. |

The marker had been kept from version 2 because the previous release never deletes it. That release also never reads it, so the price is one empty object per VM after a downgrade.

**Cost.** A deletion takes one put longer, and 2 s beside a silent store. A restore by the previous release ignores the marker, and a host that runs it stores none.
A put that is delayed beyond the marker's collection, at least 30 s, lists the VM without its disk until the next collection.

**Test.** `TestClusterRestoreOmitsAVMThatWasDeletedUnderStoreFaults`. Five of its six cases failed before; the late put passed at version 3.

## An outage that outlasts the cluster

A restore then brings the deleted VM back. The bucket has the same bytes with and without the deletion, so no restore can tell them apart. Only the acknowledgment can change.

**A failed attempt** kept the name, and so the response, until the marker was stored. One simulation at each version replaced a VM during an outage.
The call timed out, and the VM stayed `deleting` until the store returned. A restore from the bucket of that time still brought it back.
At version 2 the name then had no VM at all. A store cannot be removed from a cluster, so lost credentials would do that to every deletion and replacement.

Storing the marker before the deletion commits is worse: after a failed call, or a late put, it hides a VM that exists from a restore.
The case loses no data. It loses a deletion with the cluster, as it does the writes of that time. So it is a limit, and the response now says that the bucket lacks the deletion.

**Test.** `TestDeletionReportsWhetherTheBucketHasIt`.
