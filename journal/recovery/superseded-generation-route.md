# A restarted gateway routed a generation that a recovery had ended

**Found by** an independent check of client histories (a model). Four of five hosts were turned off, and the VM was recovered. After a power loss, the gateway and those four
started first. Clients read old data, and an acknowledged write was lost when the other hosts started. `evac recover` found nothing to do.

**Cause.** A gateway knew a route's generation only from vouches, and forgot it at a restart or a minute after the last one. Its [stored fences](order-of-recoveries.md) served only recoveries.

**Fix.** The stored fence of an address group is a lower bound for its leases. That alone would leave the VM without a route for good if the hosts of the recovery are lost, so:

- `evac recover` names such a VM and fails. In the first version it recovered it, and so discarded the later data of hosts that were only slow to start.
- The recovery of one VM or of the catalog disregards the majority of a group whose generation is below a gateway's fence. Every agent that gossip lists must answer, since a silent one may run the newer generation.
- It also clears the address's owner under a higher epoch. In the first version, the old guest had the route until its restart.
- At cluster version 3 the gateway counts such VMs, and `evac status` reports `vm_unavailable`.

**Cost.** `evac recover` asks the gateways about healthy groups too.

**Not fixed.** The old hosts still start the guest, without a network. What it writes by itself is lost when they learn of the recovery. A start cannot wait for every gateway, and
passing the fence on would delete replicas that may be the last. A gateway that has missed the recovery routes the old generation until it meets an agent that knows of it.
Both are cases of `recovery-beside-running-majority`.

**Test.** `TestSupersededGenerationGetsNoRouteUntilItIsRecovered`.
