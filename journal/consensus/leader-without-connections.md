# A revoked leader that cannot connect to the replacements lost every group

## How it showed

An independent test of consensus (a model) gave the three hosts of a cluster a notice of 40 s, and started three replacements. A firewall dropped TCP between the replacements and the host
that was revoked last. At the deadline all VMs and the catalog were gone, in 3 of 3 runs. With UDP dropped too, nothing was lost.

The same report suspected that a lack of descriptors has that effect without a firewall. It does: with `prlimit --nofile=8` on that agent, the release of version 4 lost all four VMs (1 of 1).

## Cause

1. Only [datagram probes chose a relay](blocked-connections.md), and those passed.
2. The host that is revoked last receives every leadership. A leaving leader handed over only to a host that stays, and it accepts only spare hosts that answer it, so it found none until the deadline.

## Fix

The first cause has its own entry. No relay helps an agent that cannot open a socket, or one whose gossip lacks the spare hosts, so the second has its own rule.
A leader that has found no successor for a leaving or failed voter for 2 s asks the other voters to run the same search. It yields the VM's three groups, or the catalog shard, to one that would add more hosts,
even if that one is leaving. That voter does not hand them back for 10 s. A disk or address group whose leader waits for a stalled host now also goes to the sender of the request if both are leaving.

| Option | Why not |
|---|---|
| A heartbeat flag "cannot connect" that lowers a host's rank as a leader | Both ends of a cut would set it, and one host without TCP would make the whole fleet set it. It does not cover missing gossip. |
| Let another voter choose, and keep the leader | The leader itself must send the log to a new member. |
| Reserve descriptors for the transport | Any goroutine can take a freed one, and it does nothing for a full connection-tracking table. |

## Tests

`TestNoticesLoseNothingIfLeaderCannotConnectToReplacements` has the firewall, the firewall without relays, and the lack of descriptors. All three lose their groups without the fixes.
Both cases pass on the real programs.

## Cost

A group that lacks a successor, as after a crash in a cluster of three, calls each other voter every 2 to 4 s. A group with a successor, or without an unhealthy voter, sends nothing.
