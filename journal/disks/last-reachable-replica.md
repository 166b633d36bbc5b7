# A moment without a complete replica restarted a VM

**Found by** a developer (a model), who repeated the check with [five cut links](../consensus/voting-owner-cut-from-both-voters.md) and three voters.

**Symptom.** The owner was cut from two of its three holders. The third got a notice, and its replica was removed 0.1 s before the successor was complete. The leader evicted the VM 0.5 s later,
although the documented condition is a whole failover timeout without a complete replica.

**Cause.** A leader that had lost the owner decided on one reading of the disk's record, in which only complete replicas counted.

**Fix.** While that leader waits for a repair, any replica within the owner's reach counts. The [other rule](../consensus/owner-cut-from-its-disk.md), which measures the duration of the cut, ends the wait.
Leaving every owner that a voter hears to that rule was not built: it would also delay the restart of one that reaches no replica at all.

**Cost.** An owner that reaches only a replica whose copy does not finish is evicted up to one failover timeout later.

**Test.** `TestOwnerKeepsVMWhileItsLastReachableReplicaIsReplaced`. It depends on a race with the transfer of the leadership: 7 of 32 cases failed without the fix, and none of 100 with it.
