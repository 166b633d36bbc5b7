# A recovered catalog keeps the entry of a deleted VM (open)

**Found by** seed 14002539 of the random simulation at a1fa090. It has not been tried on real processes.

A replica of the catalog is cut off while a VM is deleted. The other hosts crash, and `evac recover` continues from that replica. All hosts then return.
The VM stays listed as pending, with the false reason "every voter answers, but no election succeeds". `evac vm delete` removes it.

**Cause.** The recovery discards the catalog's tombstone. The VM's voters have deleted their replicas, so none of them reconciles the entry.
Unlike in [`deletion-lost-with-its-hosts`](revived-vm.md#what-cannot-be-fixed), the hosts that knew of the deletion run.

**No fix has been attempted.** The shard's leader could ask the voters of an entry for their Raft tombstones after a recovery.

**Test.** `TestRecoveredCatalogDropsVMWhoseVotersHaveDeletedIt` is expected to fail, and did in 40 of 40 clusters.
