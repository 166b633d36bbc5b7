# A refused adoption left the old instance's permits valid

**Found by** an independent check of client histories (a model). The path from an owner to a gateway had a backlog of over 1 s. The owner's agent was killed, and the next one had too
little memory to adopt the guest. The VM booted elsewhere after 0.5 s, and the gateway, which heard no other host, then passed over 100 packets of the old instance.

**Cause.** An agent that is the owner but has no instance released the epoch. After a release the next owner waits for no lease, so the [permits](delayed-packets.md) must have ended. Only an instance revokes them.

**Fix.** Such an agent evicts the VM instead, so the next owner waits out the route leases. Revoking the permits there would block the leader's call, and miss a gateway that the new agent's gossip does not list yet.

An instance had that second hole. With the gossip port blocked, a guest that had died with its agent was released at once, and over 100 old packets passed in 2 of 2 runs.
The first fix made an agent that lists no gateway wait until its predecessor's permits have expired. It still took the acknowledgements of the gateways that it listed for those of all,
although gossip can list any subset: its revocation ended 1.4 s after its start, within the 3 s that an inherited permit can last. Now every change of permits waits out that time, and the code no longer reads gossip.
Storing the list of gateways with the keeper would have spared the wait, but adds state to the packet path for 3 s after a restart.

**Cost.** These restarts, and a move or stop in an agent's first seconds, take up to 3.15 s longer. A move waits before its pause.

**Tests.** `TestEpochWithoutInstanceEndsUnfenced`, `TestRevocationByANewAgentOutlastsInheritedPermits`, which failed before the second fix.
