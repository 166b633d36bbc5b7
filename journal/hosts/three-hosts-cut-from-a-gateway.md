# Writes waited for the end of a cut from a gateway

**Found by** a check of client histories (a model's), with three voters. Three of nine hosts were cut from one of two gateways for 15 s, and four writes to three VMs took 16 s.

**Trace.** Each of those VMs ran on one of the three hosts, whose state changed 3 s after the cut and again at its end. No writer removed a replica in that time, so no disk stalled: the clients' flows went through that gateway.
No host evacuated, because the gateway had regained eight hosts 36 s earlier, which [counts as an overload](overloaded-gateway-evacuations.md) for a minute. That is documented, and was left as it is.
In a simulation a VM moved after 5 and 7 s without the earlier cut, and after 27 and 29 s with it.

**A bug behind it.** In four of those eight simulations the VM had not moved after two minutes. At most two hosts evacuate for `gateway_unreachable` at once, and the count included
hosts that had finished: they stay degraded while they are cut. The third never got its turn.

**Fix.** The limit ends for a cut that other hosts have confirmed for a minute without a break. An overloaded gateway loses other hosts at each moment, and gets no such confirmation. Still nothing moves while most hosts are degraded.
Counting only hosts with VMs was not built: gossip lacks that number, and two VMs that fit nowhere would block every other host.

**Cost.** After that minute, up to half of the hosts can evacuate together.

**Test.** `TestEveryHostEvacuatesAfterLastingCutFromGateway`.
