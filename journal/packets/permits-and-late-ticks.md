# Permits expired in transit, and a late tick voided every lease

**Found by** a review of the feedback loops under overload (a model).

| Bug | Cause | Fix |
|---|---|---|
| At a round trip of 80 ms, a guest's output was held from `ShortenPermits` until the cutover. | A permit's expiry starts from a clock sample that is one way old, and the permit travels the other way. Only normal permits allowed for that. | A short permit adds the shortest of the last three answered pings. The source's wait comes from the same lifetime. |
| A tick that was 0.5 s late held all packets of a gateway, and sent heartbeats to all agents at once. | A freeze of 1 s voided all leases, to stop packets from before a planned handoff. | The rule is removed. It predates permits, which stop those packets after a freeze of any length. |
| Each VM with held output cost 50 requests and 50 answers a second, all outside the packing. | A fixed interval of 20 ms. | It doubles up to 320 ms until a permit arrives in time. |
| A gateway without `CAP_BPF` started. | The missing filter was only a problem in the status. | It refuses, unless `--allow-missing-expiry-filter` is given. `evac dev` and the drills give it. |

**The model came first.** `routelease.pml` never had the voiding, so the takeover's fence did not depend on it. The planned handoff had no model. `permit.pml` keeps the source's lease valid for ever,
hides the target from the gateway, delays and repeats every message, and lets each permit have any lifetime. Its 88,891 states have no late packet. Each of six switches gives one, among them a wait that omits the round trip
and a missing expiry filter.

Rejected: the latest round trip, as normal permits use. One stall of a gateway would prolong the pauses of all its VMs by that stall.

**Cost.** A gateway that does not answer prolongs a pause by 84 ms plus its round trip. A lost request for a permit is repeated after 20, 40 and 80 ms.

**Tests.** `TestModels/permit`, `TestShortPermitOutlastsItsRenewalAtAnyRoundTrip`, `TestLeaseOutlastsALateTickButNotItsDuration`, which replaces the test of the voiding,
`TestPermitRequestsBackOffUntilAPermitArrivesInTime`, `TestGatewayWithoutItsExpiryFilterRefusesToStart`. `TestFrozenGatewayPassesNoPacketOfSupersededEpoch` now also freezes for 1.5 s.
