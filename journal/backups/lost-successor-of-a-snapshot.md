# A snapshot passed for a latest checkpoint that was lost

**Found by** a review of the documents (a model).

**How it showed.** In a simulation, the cluster ended just after the first checkpoint that followed a snapshot, and the store lost both of its manifests. The restore used the snapshot, and succeeded.

**Cause.** Without a pin, a manifest is deleted right after the commit of its successor, so its presence shows that it is the latest. A snapshot's manifest stays, and the VM's leader updated the head up to 2 s later.

**Fix.** If the predecessor is pinned, the uploader stores the new version in the head before it proposes the commit.

Taking block objects of a later version for a lost checkpoint was rejected: a cluster that is lost during an upload would leave its VMs stopped. Updating the head for every checkpoint would add eight requests to each.

**Cost.** One update of the head per snapshot. If that fails with an outage, so does the upload. An urgent copy skips it, because a disk must not depend on a head under a notice; that case stays a known issue.

**Test.** `TestClusterRestoreKnowsOfALostCheckpointThatTheLeaderHasNotPublished`.
