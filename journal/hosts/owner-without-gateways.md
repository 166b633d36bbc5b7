# An owner without gateways that kept its VMs

A [relay in the transport](../consensus/relays.md) has replaced the rules for cut links in this entry.

**Found by** an independent test of evictions (a model). An owner lost everything outside its zone, whose other hosts were full. Its VMs stayed `running` and unreachable beside empty hosts.

**Cause.** One voter's contact and a working disk [keep an owner](../consensus/owner-cut-from-most-voters.md). Nothing asked about its clients. Before that rule, the same happened only under a leader that heard the owner.

**Fix.** An owner that is degraded, has lost most voters and runs no migration of the VM is treated like one that cannot write: it gets 15 s, or only its failover timeout if it has found no target, and is then evicted.
If no host is healthy, a restart would gain nothing, and it stays. This needs cluster version 3, as the rule that it limits does.

The first version asked for `gateways_unreachable` alone. In one of three real runs the status showed `gateway_unreachable` instead, and no VM was evicted.

**Test.** `TestOwnerThatMostVotersHaveLostIsEvictedIfItAloneLacksGateways`.
