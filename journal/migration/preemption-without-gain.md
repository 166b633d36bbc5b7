# A migration canceled for a VM that could not fit

**Found by** an independent test of moves under deadlines (a model). A VM of 560 MiB canceled a lower priority's move to a host with 450 MiB in all, and kept the other VMs off that host. In one run all three lost their memory.

**Cause.** A migration that is being prepared still has its reservation. The source counted that memory twice: as a reservation to preempt, and as a migration to cancel.

**Fix.** The [target decides](priority-across-sources.md), and counts each VM once: as a reservation or as an instance.

**Test.** `TestVMThatFitsNoTargetCancelsNoMigration`.
