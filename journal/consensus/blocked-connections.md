# No relay started while TCP failed and UDP passed

## How it showed

An independent test of consensus (a model) dropped TCP between two zones, and then crashed a host of the third. Its VMs never restarted and were listed as running, and catalog shards stopped, in 3 of 3 runs.
With all packets dropped, which is the worse fault, the cluster recovered.

## Cause

The [search for a relay](relays.md) used datagram probes alone. One direct reply kept the direct path, however often its dials failed. A relay was chosen in the same way, so one that could not dial the target was kept.

## Fix

A failed dial on the selected path starts rounds of test dials, each with a whole TLS handshake: directly, and 250 ms later through three relays. New connections take the first path that works, whatever the probes say.
A relay stays until a dial through it fails or the direct test, once a second, succeeds.

- **A crash causes no test dials.** A round needs a datagram of the peer since the previous one.
- **A slow dial is no trigger.** Only a failed one is, so an overload does not add handshakes before its timeouts, which follow the congestion.
- **Open connections are left alone.** A stateful firewall may refuse only new ones, and a wrong switch then costs no call.

## Tests

`TestCallsCrossBlockedConnectionsAndReturnToTheDirectPath`, `TestRelayThatPassesOnlyDatagramsIsReplaced` and `TestCrashBesideBlockedConnectionsBetweenTwoZonesRestartsVMs`.
A third of the random seeds now have two episodes that block TCP alone.

A path that drops even small segments is now relayed too. Two tests that use such a path to make an evacuation change its target therefore disable relays.

## Cost

Connections move after about 5 s, against 2 s in a cut of all traffic: one timeout for the open connection and one for the dial. While a peer is relayed, one direct dial to it is pending most of the time.
A host makes at most 30 test dials a second through relays, after a burst of 600. Each heartbeat takes the lock of the route table twice more. A healthy cluster sends nothing new.
