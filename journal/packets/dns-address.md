# A ready gateway without DNS

**Found by** an independent test of the clients (a model). After `ip address flush dev evac0` the gateway restored its route and was ready, but answered no DNS query.

**Cause.** The DNS server added its address once, and was started once.

**Fix.** The address is part of the device's configuration, which is checked every 0.5 s. A server that fails is started again at the same interval.
A port conflict does not fail `/readyz`: that would stop all traffic of a cluster that does not use the names.

**Test.** `TestDNSReturnsAfterPortConflictAndLossOfAddress`.
