# A gateway missed a firewall that was closed at its start

**Found by** the design of the [check](../packets/gateway-availability.md), and documented as a limit. Agents sent a share of their guests' flows to such a gateway for good.

**Cause.** A lost test packet counted only after one had passed, because a firewall may admit clients and forbid the test. Reading the code showed a second hole: the
answers of the gateway's DNS server counted as clients' packets, so guests' lookups hid a firewall that closed later.

**Fix.** A gateway through which neither a test nor a client's packet has passed logs that, and tells the agents to prefer others. DNS answers count for nothing.
It stays ready: before the first client it cannot tell the two firewalls apart, and a load balancer sends no client to a gateway that is not.

**Cost.** Behind a firewall that admits only clients, a gateway gets guests' new flows only after its first client.

**Tests.** `TestAgentsAvoidGatewayWhoseFirewallWasClosedAtItsStart`, `TestDNSAnswerDoesNotShowThatTheKernelForwards`.
