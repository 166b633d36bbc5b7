# A write error of the Raft store ended the guests

**Found by** an independent test of the core (a model). The file system of `raft/` shut down, and the host's guest restarted, although the manual says that such a host is drained. A stalled volume let it migrate.

**Cause.** Any failure of the store stopped the node, and with it the agent. The handover that `storage_failed` starts was itself the next write.
The simulation failed only the writes of the ballast's probe, which no real volume does.

**Fix.** The node outlasts its store for as long as guests or saved states are leaving. No write completes meanwhile, so its replicas behave as on a stalled volume. The keeper's proof is cleared at once.
A host without guests exits at once, as before, because only a restart can reopen the store.

**A wrong step.** The first version waited while a migration was under way. With two of three stores failed, a migration that could not commit kept the agent for the whole expected notice, and the groups without a majority.
It now needs a committed migration that has sent bytes within 5 s.

**Cost.** After a transient error, a host with guests is evacuated, or restarts 5 s later than before.

**Tests.** `TestGuestLeavesLiveWhenRaftStoreOfItsHostFails` and the script `raft-write-error-ends-guests`.
