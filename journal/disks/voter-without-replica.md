# A disk group kept a voter that had no replica

**Found by** the random simulation (seed 3046133), once, after a wave with storage faults. That run cannot be replayed. Reading the code gave a sequence with the same result, which a unit test confirmed.

**Cause.** Only a group's leader knows that a voter has lost its replica, and only the leader of the VM group replaces voters. The two are meant to be one host. But after one failed transfer,
as stalled storage causes, a disk or address group stayed with its leader for the rest of the term. Nobody then repaired it, and it survived one crash fewer.

**Fix.** A group with such a member repeats the transfer, also while syncs are slow.

**Cost.** One attempt per second, which delays proposals for up to 0.3 s, while the member is missing and the transfer fails.

**Test.** `TestDiskGroupWithLostReplicaFollowsLeaderOfVMGroupAfterFailedTransfer`.
