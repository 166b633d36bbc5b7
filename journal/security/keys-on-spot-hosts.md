# No keys on discarded hosts

**Problem.** Every node stored the CA key and the secret behind the gossip and overlay keys, and nothing could be revoked
or rotated. The fleet discards about a thousand volumes a day, and each was a permanent master key.

The constraints pull against each other. A spot host may store nothing lasting, yet must restart within the 4 s in which it can
adopt its guests, also while every gateway is down. A revocation must spread in 5 s, yet a wave of releases must add no work to the wave.

## Who signs

| Option | Why not |
|---|---|
| Keys in the catalog, encrypted | The Raft transport needs the keys before the catalog has a quorum. |
| An intermediate CA in each host's memory | The smallest change, but every running spot host could still mint identities, and one host could not be revoked. |
| One identity per host, stored | Revoking it at the release cuts off a process that must still answer `released`, and whose notice may be withdrawn. |
| A stored ticket that only a signing node redeems | A spot agent could not restart while the gateways are down. |
| **Two identities: one stored, one in memory** | Chosen. Any running node accepts the stored one and hands out the secrets. A release revokes only that one. |

The API certificate had to move to memory too. Clients and joining hosts know no revocation list, so a stored server
certificate would have let a discarded volume collect bearer and join tokens. For the same reason a seed authenticates with it.

A cluster without a stable node has nowhere to put the keys, and `evac init` may run on a spot host. Such hosts keep and pass on
the keys until a stable node reports them saved. In the drill's start-up, hosts that join before the first gateway thus store
the keys for about a second. A delay before passing them on would only have traded that for losing the keys with the first host.

## Expiry

Wall-clock expiry fails twice: a cluster that was off for a weekend wakes with no valid identity, and an outage of the signing nodes
ends all new connections after a day. Identities therefore expire by a *signing clock* that only running signing nodes advance.

## Spreading revocations

| Option | Cost for a wave of 40 releases on 400 hosts, by arithmetic |
|---|---|
| A catalog setting | 40 commits in one shard and 16,000 calls. Gateways have no catalog, and it needs a quorum. |
| A digest in each node's gossip metadata | Up to 16,000 metadata broadcasts. |
| Random peers | A TLS handshake per node and second, and about 9 rounds. |
| **One exchange a second with a common hub** | Chosen. No additional call; at most 128 bytes while idle. |

The registry only grows, so it needs no consensus, and revocations work without a signing node. Spot hosts do not store other hosts'
revoked identities, because they fetch them with the secrets anyway: a wave causes them no `fsync`.

Each dead hub costs a node 1 s, until gossip reports it. If many on-demand agents fail at once, a revocation can therefore exceed 5 s; [dead-hubs.md](../consensus/dead-hubs.md) has the fix.

## Rotation

Cross-signing the new CA would have kept old credentials files working, but the CA of version 1 has a path length of zero. Instead each node holds a
certificate from every trusted CA, and a client selects one by SNI. Nodes use the *oldest* trusted key, so adding one can cut nobody off, and the
retirement first asks every running node whether it has stored the new one.

## The API on gateways

A TCP relay, not an HTTP proxy. The agent recognizes delayed requests by the timing of each connection, which a pooling proxy would hide.
A connection ends with its agent, and the client reconnects to the same address.

## Guest isolation

Gateways keep no connection state, so the filter cannot tell a UDP reply from a request. Admitting UDP to ephemeral ports would have kept UDP
clients on nodes working, but also exposed every service on a high port. It drops UDP, and has `guest_allow`.

## Measurements

On one 32-vCPU machine with a load average of 30 to 60 from other work.

| What | Result | Test |
|---|---|---|
| Revoked credentials refused at 6 agents and through 2 gateways | 0.71 to 0.75 s | `test/operations` |
| The same with both gateways down | 0.43 to 0.51 s | `test/operations` |
| Revoked join token refused at 8 nodes | 0.91 to 0.93 s | `test/operations` |
| A copy from before the release refused at 8 nodes, from `released` | 0.26 to 0.78 s | `test/operations` |
| 400 nodes in one process join at once through a spot host | 2.3 s with a referral for each of the two steps; then 0.41 to 0.77 s in three runs with one, at another load | `keysync`, with `EVAC_KEYSYNC_HOSTS=400` |
| A revocation reaches those 400; with the signing nodes' sockets closed | 0.98 to 1.3 s; 1.1 to 1.5 s | `keysync` |

Real agents, on one 8-core machine, one run each:

| Drill | Before | After |
|---|---|---|
| 180 hosts and 2 gateways, from the first start until ready | 10.3 s | 12.9 s |
| 18 of them under notice: live fraction; longest release | 1.0; 5.3 s | 1.0; 7.9 s |
| The same: pause p99, with the processors saturated; the limit is 200 ms | 330 ms | 306 ms |
| 400 hosts | Start-up times out, with the processors saturated | The same |

The two builds also differ by other changes, and the revoked hosts had 7 VMs and 1, so these runs cannot attribute a difference.
400 real agents have not been started with this design.

## Wrong guesses

- A call to a signing node first failed over only if it was unreachable. A crashed gateway with an open connection gave "connection lost" instead,
  and the second gateway was never asked. An idempotent exchange now comes first.
- A test expected that a host without a signing key could not retire one. It can, if a newer key exists: entries that only take access away
  are unsigned, which is what lets revocations spread without a signing node.
- `evac keys reset` loses the secret that seals the object store's data key, and the store refused to be configured again. The bucket's owner object now confirms the key.
