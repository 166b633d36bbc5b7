# A restore took a missing heartbeat for a cluster that had ended

**Found by** a review of the package comment (a model).

**Symptom.** `evac cluster restore` started a second instance beside a running cluster of version 3 or earlier.

**Cause.** Such a cluster writes no heartbeat, and an object that stayed missing counted as one that stayed unchanged.

**Fix.** Without a readable heartbeat the VMs stay stopped, and the command fails. `--stopped` and `evac vm start` are the operator's consent.
A cluster that cannot reach the store, or whose agents are all down beside their keepers, still leaves the same bucket as one that has ended.

**Cost.** The restore of such a bucket takes a second command.

**Tests.** `TestClusterRestoreStartsNoVMOfASourceWithoutAHeartbeat`, `TestHeartbeatObservation`.
