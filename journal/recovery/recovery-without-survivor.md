# `evac recover` succeeded although it had recovered no VM

**Found by** an independent test (a model). After the loss of all agents, the command built an empty catalog on new hosts and exited with 0.

**Cause.** It reports the VMs that it finds and cannot recover. A VM whose shard and whose own groups have no replica left is not found. The same happens to single VMs after the loss of
most hosts of a large fleet.

**Fix.** The command fails if it had to create a shard without any replica, and says what may be missing. It still rebuilds the shard and recovers all that it finds.
The gateways' copy of the names would tell which VMs are missing, but it ends with their processes and with the rebuild, so its silence proves nothing.

**Cost.** The command also fails if, in fact, every VM has survived such a loss. A repetition then exits with 0.

**Test.** `TestRecoveryFailsIfCatalogHasNoSurvivor`.
