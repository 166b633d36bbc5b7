# A pool was deleted under a new VM

**Found by** an independent test of the network (a model). `evac vm create --publish` and `evac address-pool delete` both succeeded in a third of 30 rounds, and the VM had no endpoint.

**Cause.** Each checked the other once, before its own commit, in different Raft groups. An update had the same window, and the deletion ignored a rollout's spec.

**Fix.** The deletion marks the pool, lists the VMs again, and removes or reopens it with a compare-and-set on the marked revision. A creation or an update reads the pools again after its catalog entry shows the use.
A creation that finds the mark starts again, and an update withdraws its public access and fails. A rollout has begun by then, so its command only fails. That case, and an undo that restores ports of a deleted pool,
show as the problem `vm_without_endpoint`.

Rejected: every user of a pool raises the revision of the pools, which would fail a concurrent deletion without any mark. 200 creations would contend for one setting, and every gateway would fetch it each time.

**Cost.** One more read of the settings for each public VM. If an agent dies between the two steps, the pool takes no new public VM until it is deleted or created again.

**Test.** `TestPoolIsNotDeletedUnderAVMThatStartsToUseItsPublicAddress`, and the script `pool-deleted-under-new-vm`.
