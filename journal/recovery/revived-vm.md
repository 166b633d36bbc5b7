# `evac recover` revived a deleted VM

**Found by** the random simulation (seed 7006308), as replicas that a returning host kept. A scripted simulation then showed the revival, also beside a healthy catalog.

**Cause.** `evac recover` took every VM of which any agent had a replica, and asked only the Raft tombstones whether it was deleted. Those are on the VM's last voters, which
may be gone. A returning host compares its replicas with the catalog only after 30 s, and the runbook says to start the hosts and then recover.

**Fix.** Before it starts a generation, a recovery asks every replica of the VM's shard for a tombstone. If the shard is available and has neither a tombstone nor an entry,
it has lost one of the two. `evac recover` then names the VM and fails, and `evac vm recover ID` brings it back. The ID is needed because another VM may have the name.

Listing such a VM again without a recovery was rejected: that is a revival too, and its unconfirmed entry would keep DNS from denying any name.

The first version worked only in the simulation, which calls the server directly. On the real programs the client looked the ID up as a name, and gave up.

**Cost.** Up to 3 s per VM while its shard is unavailable too, in parallel with the other VMs. A VM whose only survivor returns after the catalog's recovery needs the second command.

**Tests.** `TestRecoveryDoesNotReviveVMThatCatalogHasRemoved`, `TestRecoveryReportsVMThatCatalogDoesNotList`, `TestVMThatCatalogDoesNotListIsRecoveredByID`, `TestVMRecoverAcceptsIDOfUnlistedVM`.

## What cannot be fixed

If the host runs while the catalog is rebuilt, and every host that knew of the deletion is lost, the VM is listed again (`deletion-lost-with-its-hosts`). All remaining bytes
equal those of a cluster in which the VM was never deleted, and there the rebuild must list it. More copies of the tombstone would only raise the number of hosts that it takes.
