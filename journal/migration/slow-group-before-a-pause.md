# A slow group postponed pauses that it could not lengthen

**Found by** a simulation of a wave with a steady round trip of 22 ms. Each of a host's last VMs ended its pre-copy 12 to 14 times in 1.3 s, one VM after the other, for no gain in its pause.

**Cause.** Before a pause, the target must reach the VM's group, which takes at least two round trips. From 20 ms on, the source continued its pre-copy and suspended the other migrations of both hosts, and from 40 ms on it did so up to 12 times.
That [rule](page-deltas.md) dates from when the commit was inside the pause. Since the [confirmed handoff](confirmed-handoff.md), a pause involves only the target and the gateways, so a slow leader or slow voters cost link time for nothing.

**Fix.** The target reports how long the group took, and the source judges the rest, together with the round trip to the gateways.

| Path to the target and the gateways | Pre-copies before the pause | Other migrations |
|---|---|---|
| Under 20 ms, or the host is short of time | At most 2, from 3 or 12 | Continue |
| From 20 ms | At most 3 | Suspended |
| From 40 ms, with spare time | At most 12 | Suspended |

The second pre-copy remains because the first search for the leader may open connections. The effect on a wave was not measured alone.

**What remains.** A path whose round trip is always 40 ms gets all 12 attempts, within 1.5 s. Ending them when two round trips are equal was rejected, because a full queue has a steady delay too.

**Test.** `internal/control/lifecycle/testdata/source.txt`.
