# Reconnected hosts accepted revoked credentials for 9 s

**Found by** an independent test of consensus and membership (a model): `revoked-credentials-after-partition`.

**Cause.** A node ranks a hub that has failed last for 15 s. Hosts that were cut off together therefore chose each other, and their exchanges succeeded without reaching anybody else.
Signing nodes on both sides of a partition between two zones form such sets too, although the third zone reaches both.

**Fix.** Following the hubs from any node ends at one that has lost every node before it in the shared order. That one asks up to four of those, and four others, each second, beside its ordinary rounds.

| Option | Why not |
|---|---|
| Push each revocation to all nodes | A node that is cut off at that moment stays behind as before. |
| Every node asks a random one in each round | A fleet would hold connections between all pairs, and each first exchange carries the whole registry. |
| Retry only the first hub | It may be dead, or stay unreachable. |

**Cost.** Eight exchanges per second from one node of each such set, for as long as gossip lists a hub that it cannot reach.

**Test.** `TestRevocationReachesNodesThatUseEachOtherAsHubs`.
