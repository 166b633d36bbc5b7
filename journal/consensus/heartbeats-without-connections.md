# An owner without TCP to its disk and most voters was never evicted

## How it showed

An independent test of consensus (a model) dropped TCP between one zone of two hosts and all other agents. A VM in that zone completed no disk write for 100 s and stayed `running`, in 2 of 2 runs.
The two hosts also kept their votes.

## Cause

Eviction and the replacement of voters follow the heartbeats, which use UDP. A host suspended its heartbeats only if it had no connection at all, and this one still had its neighbor.

## Fix

The transport calls a peer *disconnected* if it has no control connection to it, and two rounds of [test dials](blocked-connections.md) have failed on every path, of which the first has reached some other host.
The heartbeats of such a peer no longer count as contact, and are not echoed. Both sides then behave as in a cut of all traffic, for which elections, evictions and repairs have rules and tests already.

The condition of another host keeps a fleet that loses TCP everywhere from failing over when it returns. Rounds during congestion do not count, and a peer that reports late timers still gets its 15 s.

An eviction by the leader after failed calls was the alternative. It would have needed a second confirmation by the voters, and would have left the votes, and a quiescent leader without connections, as they were.

**A wrong step.** The first version also ignored rounds while the machine had no idle CPU time. The simulation passed, and the real programs hung as before, because the test machine was busy.
A round that has completed a handshake with a relay has had enough CPU time.

## Tests

`TestOwnerWithoutConnectionsToOtherZonesIsEvicted` and `TestPeerIsDisconnectedOnlyWhileOtherHostsAcceptConnections`.

## Cost

A VM behind such a cut now loses its memory after about 13 s, where it used to wait for the end of the cut. Its failover timeout extends that as usual.
