# Gateways dropped ICMP errors from routers with private addresses

**Found by** an independent test of the contracts with outside systems (a model). A player behind a path with an MTU of 1,280 connected, and the first large reply never arrived.

**Cause.** The gateway refused every packet to a public address whose outer source was private. For an ICMP error, that source is the router, and the operator's own routers usually are private.

**Fix.** The rule applies to the remote end of the flow, which for an error is in the quoted packet. The test showed the converse too: a public router's error about a private flow had been admitted.

**Test.** `TestICMPErrorIsJudgedByTheRemoteEndOfItsFlow`.
