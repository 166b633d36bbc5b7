# Overloaded gateways made healthy hosts evacuate

**Found by** the [400-host runs](../packets/gateway-congestion.md): 946 moves instead of about 710, although at most 1% of the hosts may evacuate for that cause at once.

**Cause.** An overloaded gateway loses other hosts at each moment. The hosts that are asked mostly reach it, so each lost host took the fault for its own. The limit
bounded only how many did so at a time. One confirmation also held for the whole wait.

**Fix.** Only the gateway sees all its paths. It counts the agents that missed a heartbeat and then answered again, without a restart, in the last minute. An asked host reports
a gateway with more than two of those, or 1%, as unreachable too. The lost host repeats the question until it evacuates. It needs cluster version 3.

| Rejected | Why |
|---|---|
| Count the agents that the gateway lacks now | Three hosts behind one broken switch would never evacuate. |
| Remember the evacuating hosts from gossip | The first ones would still move. |
| Apply the rule to `gateways_unreachable` | Such a host serves nobody, so any other is better. |

**Cost.** A host that is really cut from some gateways waits up to a minute longer after a partition or freeze of several other hosts.

**Test.** `TestOverloadedGatewayEvacuatesNoHost`. The 400-host run was not repeated.

A run of version 2 in which one machine's hosts lost all gateways and peers for 10 s is another case: those hosts were cut off, and their moves were live.
