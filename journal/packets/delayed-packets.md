# Packets of the old owner after the cutover

**Found by** an independent test of the documented limits (a model). A gateway was frozen for 0.4 s during a migration, and the announcements and the target's
packets were dropped. In 10 of 12 migrations, queued packets of the source passed 200 ms after the cutover.

**Cause.** The cutover waited for no gateway, and a gateway that has heard nothing cannot know of it. An orderly stop had the same hole, because the owner that
follows a release waits for no route lease.

## Fix

At cluster version 3 a gateway passes a guest's packet only under a permit of that instance. A permit names a time on the gateway's own clock, so neither a freeze nor a delay
in the network prolongs it. The owner computes that time from a lower bound of the clock, and sends permits ahead of its packets.

| Phase | Lifetime | The source waits for an acknowledgement, or else |
|---|---|---|
| Running | 400 ms plus two round trips | |
| From the last pre-copy round on | 80 ms | For the long permits to expire, while the guest runs |
| Paused or stopped | None | For the remaining ones to expire, before the handoff or the release |

A gateway holds a packet without a permit and asks for one, so a freeze or a lost permit loses nothing. An agent assumes for 3.15 s after its start that its predecessor has
left a permit at every gateway.

| Rejected | Why |
|---|---|
| A confirmation for each packet older than 40 ms | Built earlier; it collapsed under overload ([route-leases.md](route-leases.md)). Here the short bound lasts about one round trip, for one VM. |
| The target waits for every gateway | The pause would be as long as the freeze. |
| An expiry in each packet | A datagram has two spare bytes, and the current owner's late packets would be lost. |
| The kernel's arrival time | It misses a delay before the gateway's machine, as in the [400-host run](gateway-congestion.md). |

The first review of this bug concluded that no fix fits into the pause. It overlooked that the long wait can precede the pause.

**Cost.** The pause includes one round trip to the gateways that carried the VM's packets, and at most 84 ms if one does not answer. Such a gateway also delays the start of
the pause, or a stop, by about 420 ms. A sending VM adds a record of 35 bytes per gateway every 100 ms. The first packet to a new gateway waits one round trip.

A gateway that is stopped between its check and its write needs [a second check](stop-before-write.md) in the kernel.

## Tests

`TestFrozenGatewayPassesNoPacketOfSupersededEpoch` loses the announcement again, as it did before the fence socket. It, `TestOutputAfterRevocationPassesOnlyIfTheSourceResumes` and
`TestPacketThatAwaitsItsDestinationNeedsAPermit` fail if the gateway ignores permits. Its weaker form remains for version 2, as `TestFenceSocketStopsPacketOfSupersededEpoch`.
The original case passed three times: no packet in 18 migrations.

## The drill's tolerances

| Tolerance | Now |
|---|---|
| An old epoch could pass for 100 ms after the new one's first reply | None on one machine, and the measured error of the clocks, up to 100 ms, on several. An old epoch after the first captured packet of a new one, through any gateway, also fails. |
| The capture ignores the tunnel between machines | Kept. Every packet is still captured, on its gateway's machine. The second sighting measures the network behind the gateway, which no sender controls. |
| Clients use Reno beside `drop_large_packets` | Kept. The stall was the client kernel's timer, while the VM answered its other connections. |
| Rebalancing pauses for the final checks | Kept. They compare listings that are not atomic. Moves during the load are judged as before. |
| The final reads wait for replicas that fetch | Kept, as part of convergence. They check content. Their delay under a store quota is a [documented limit](../../docs/performance.md). |
