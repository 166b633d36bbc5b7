# Requested addresses that a restore gave to other VMs

**Found by** an independent test of the backups (a model). Of 30 VMs, three or four of the six with a requested address could never be restored.

**Cause.** The new cluster had allocated their addresses to VMs that the same command restored earlier.

**Fix.** The command finishes the VMs that request an address before it begins any other. A request that the new cluster cannot grant is dropped and reported.
**Cost:** such a VM precedes others of a higher priority.

**Tests.** `TestClusterRestoreOrdersAndReportsItsRows`, `TestRestoreFromABucketOfVersion2`.
