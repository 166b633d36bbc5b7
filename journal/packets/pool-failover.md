# Failover of an address pool

**Problem.** With [pools](home-zones.md), the network routes a prefix to one gateway. The loss of that gateway stalls the pool's VMs until something changes the route.
Only the operator's `pool_hook` can do that, and it may be slow, fail, or change the route and then fail.

**Decision.** Gateways poll each other twice a second, and apply the same rules to the answers (`poolclaim/decide.go`). They elect no leader and store nothing.
Every gateway fences every packet, so two claims of one pool can only make its route alternate.

| Rejected | Why |
|---|---|
| A lease for each pool in the catalog | Failover would need a Raft majority just when a zone has failed. The lease could not stop a delayed hook either. |
| Gossip's verdict on a gateway | It does not say whether a gateway forwards, or when its hook last ran. |
| Reading the route back | Each network would need a second hook. |

| Rule | Without it |
|---|---|
| The ready gateway whose hook succeeded last serves the pool, and repeats the hook after any other has ended | A late or failed hook leaves the route at a gateway that does not list the pool. |
| Silence is three missed rounds, [or more under overload](pools-under-overload.md), not a duration | A gateway that resumes from a freeze finds all peers silent. |
| No hook without an answer from most of the cluster in the last 1.2 s | A partitioned gateway that still reaches the router takes all pools, and can forward nothing. |
| A pool leaves a ready gateway only after 10 s without a change of the ready set | A crash loop moves the routes at each start. |
| Each hook is repeated once a minute | A router's restart loses the routes for good. |

**Measured.** `TestPlayersKeepTheirConnections` freezes the pool's gateway under a QEMU guest, with the hook for Linux routers, on a saturated machine.
No connection broke. The longest stall of that run, which also has two moves and an agent restart, was 3.3 s. No hook has run against a cloud.

**Limit.** The order of two hooks comes from the gateways' wall clocks. Skew can leave a route at the wrong ready gateway until the next repetition.

**Tests.** `TestDuePools`, `TestPoolsFailOverWithinTheirZoneFirstAndReturn`, `TestPoolSkipsAGatewayWhoseHookFails`, `TestLostRoutesAreRestored`, `TestStoppingGatewayWaitsForItsSuccessorsHooks`.
