# Security limits, compared with the promises

The journal and docs/security.md had eight limits. Each was read against the brief and the documents. One broke a promise and is fixed: [dead-hubs.md](../consensus/dead-hubs.md).
A second reading (a model) found that the docs promise to keep guests from the clouds' metadata services, while Azure's platform address 168.63.129.16, which serves a machine's
configuration and certificates, was open. Gateways now pass only DNS and replies to it. `TestAzurePlatformServesGuestsOnlyDNS` fails without that; nothing ran on Azure.
A guest that used another service at that address needs `guest_allow`.

None of the following was changed or attempted.

| Limit | Why it breaks no promise | What a fix needs |
|---|---|---|
| A running agent or a spot token can change every VM. An unreleased volume exposes its replicas and can rejoin for 24 hours. | The faults of the brief are crashes, pauses and partitions, not lying hosts. A crashed host must rejoin with nothing but its volume. `evac host remove` ends that. | Byzantine consensus, or no voters on spot hosts |
| The object store's data key cannot be rotated. | docs/object-store.md promises that it never changes. A retirement is promised to end tokens and identities. | Rewriting every object; whoever had the key may have copied them |
| User data is plaintext in Raft stores. | It is promised to be hidden from read-only credentials and encrypted in transit. Volumes are documented to expose specs. | A sealed field, and resealing at `evac keys reset`, which can lose the old secret |
| An escaped guest can signal others, and one that arrived by `migration=qemu` keeps `CAP_SYS_PTRACE`. Without capabilities, guests have the agent's user. | The promise covers the data directory and other guests' memory, for an agent with the listed capabilities. A killed guest restarts from its disk. | One user per guest |
| Guests reach other addresses of a machine. Ingress rules check only the opening of a connection. | The promised filter is for node, link-local, multicast and broadcast addresses. The stateless check is why connections survive moves. | The operator's firewall |
| A partitioned node accepts a revoked token. A crash can lose an `api_change` event. | The promises are for connected nodes, and state that the event follows the call. | Refusing calls without a quorum, which the recovery commands cannot afford |
| After a receiver's restart, a recorded datagram can be replayed once. | It is still authentic, and is a late duplicate, which the protocols reject by epochs and echoed values. Only agents are concerned: a gateway has a new ID, and so new keys, at each start. A guest can get a client's packet twice, which anyone on that client's unencrypted path can cause too. | A handshake, which would delay the heartbeats of a restarted agent and so cost guests, or clocks that never step |
| `SetFailpoint` is in the API. | It needs admin credentials and `--enable-failpoints`, and an admin can already delete every VM. | Tests of another binary than the released one |
