# A recovered catalog kept the entry of a deleted VM

**Found by** seed 14002539 of the random simulation at a1fa090.

A replica of the catalog is cut off while a VM is deleted. The other hosts crash, and `evac recover` continues from that replica. All hosts then return.
The VM stayed listed as pending, with the false reason "every voter answers, but no election succeeds".

**Cause.** The recovery discards the catalog's tombstone. The rebuild asks the voters of each entry for a Raft tombstone, but only once, while they were down.
They had deleted their replicas, so none of them reconciled the entry.

**Fix.** Every 30 s, the leader of a recovered shard repeats that question for each entry that no VM has confirmed since the recovery. Only the tombstone of a destroyed group removes the entry.
A recovery of the VM's own group voids such a tombstone. If the entry's voters never return, it stays until `evac vm delete`.

**Cost.** A scan of each recovered shard every 30 s, and requests for up to 3 s per unconfirmed entry.

**Test.** `TestRecoveredCatalogDropsVMWhoseVotersHaveDeletedIt`, which failed in 40 of 40 clusters before.
