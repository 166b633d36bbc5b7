# A removed gateway rejoined at its next start

**Found by** a review of the [removal of agents](../hosts/removed-host.md) (a model), and confirmed on the real programs. `evac host remove` exited with 0 for a gateway
that was down. After its next start it was `ready` and relayed the API.

**Cause.** A removal names a host ID, and a gateway had a random one at each start.

**Fix.** The upper 32 bits of a gateway's IDs are a hash of its name and of the random file `gateway-id`. The removal of a listed gateway also removes the ID with
only those bits, which refuses every ID that has them. The lower bits stay random, because permits and packet keys rely on a new ID per process.
A node of an earlier release stores that entry as any other removal, so no format changes.

| Rejected | Why |
|---|---|
| Remove the name | A replacement with the same name would be refused. |
| The gateway stores its former IDs | The other nodes could not refuse it, and a crash loop would outgrow any bound. |
| Extend the removal of any former ID to the gateway | Each restart leaves a `host_down` event with an old ID. A script that removes those would end a running gateway. |

**Cost.** A backup of a removed gateway starts only without `gateway-id`, or under another name. A new node is refused by mistake with a probability of 2^-32 per removed gateway.
A gateway that last ran an earlier release, or could not store the file, is removed only under its last ID. A signing node can always issue itself a new identity, so only a key rotation excludes a hostile one.

**Tests.** `TestRemovedGatewayIsRefusedAtItsNextStart`, `TestRemovalOfGatewayCoversItsLaterIDs`.
Both fail if only the exact ID is refused.

## Mixed clusters

With one upgraded agent and two of the previous release, an upgraded gateway was refused after its removal. One of the previous release rejoined, although the command had exited with 0.
Its starts have only their name in common. The command now removes its last ID and fails, with the remedy: `TestRemovalOfGatewayOfEarlierReleaseFails`.
