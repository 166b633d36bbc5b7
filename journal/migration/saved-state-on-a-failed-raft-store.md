# A failed Raft store ended the transfer of a saved state

**Found by** an independent test of the fixes (a model). The `raft/` volume of the only holder shut down during the second copy. Its agent exited after 5 s, and the VM restarted.

**Cause.** Only migrations counted as the progress that keeps such an agent. A guest without a target ended too, because its suspension begins late in the notice.

**Fix.** On a holder, the uplink's bytes of the migration class count as progress. So does a planned or running suspension, while the VM's group answers a read.

**A wrong step.** The first version counted the blocks that the transfers had sent. On a slow link, the buffers of their streams take over 5 s to drain, and the simulation lost the state.

**Cost.** In a fleet without free memory, the host's groups lack a voter for most of the expected notice. The expected notice still bounds all transfers: with 0.1 MB/s and 30 s, a holder that first suspended its own guest lost the state on 5 of 10 schedules, so the test disables that suspension.

**Tests.** `TestSavedStateLeavesWhenRaftStoreOfItsHolderFails`, `TestGuestWithoutTargetIsSuspendedWhenRaftStoreFails`, and the script `raft-store-failure-ends-saved-state-copy`.
