# Packets of the old owner after the cutover

**Found by** an independent test of the documented limits (a model). A gateway was frozen for 0.4 s during a migration, and the announcements and the target's
packets were dropped. Some of the source's queued packets passed 200 ms after the cutover. **This is not fixed.**

**Cause.** The cutover waits for no gateway, and a gateway that has heard nothing cannot know of it.

The one fix that was built, a confirmation for each old packet, collapsed under overload ([route-leases.md](route-leases.md)). Waiting for the gateways would make
the pause as long as the freeze, against the 200 ms of the brief. A lower threshold for voiding the leases would only fit this freeze: a delay in the network has the same effect.

**What was checked.** The test guest puts its epoch in the IP identification field. The gateway's device was captured in three runs of six such migrations, about 200,000 packets
each, with the target's packets dropped in every other migration. No packet of an older epoch followed one of a newer epoch. The source's last packet never acknowledged more than the
target's first, as it could if the source had run after its pause. So the client saw one instance whose packets were delayed.
