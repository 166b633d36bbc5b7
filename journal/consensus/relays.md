# One relay in the transport, in place of a rule for each partial partition

## Problem

Each [partial partition](partial-partitions.md) that a test had found got its own rule: the leader passed records to the owner through a voter, gave its leadership to a voter with
more contacts, polled a third zone, evicted an owner that was cut from its disk or its clients, and chose a restart's host by what it reached. That took three queries, two
more calls, two work queues and 500 lines. While a host was silent, each of its VMs' groups polled its voters every 2 s. Such polls were a quarter of the goroutines in an [overload](overload-control.md).

No rule could help a group whose voters lacked a connected majority. Five voters are placed 2, 2 and 1. With the first two zones cut from each other and the fifth voter
crashed, 1 to 4 of 40 groups stopped in each of three runs, although other hosts of the third zone reached all four.

## Options

| Option | Assessment |
|---|---|
| Another placement | Every spread of five over three zones has a zone with at most one voter, and any zone can be the connecting one. |
| Move a vote to the connecting zone during the cut | It misses a crash at the start of the cut. |
| Relay only Raft | The new leader could not tell a crashed owner from one across the cut, and disk writes would still stop. |
| Link-state routing over any number of hops | Every agent would gossip its contacts. Three zones never need a second hop. Not built. |
| One relay, found by probes on demand | Taken. It costs nothing while no heartbeat is late. |

## Details that matter

- **Datagrams are copied at once, connections move later.** A heartbeat is late after 1 s and its sender suspect after 1.5 s, so the first round sends it through all three candidates. Moving a
  connection fails its calls, so that needs four rounds in which only relays answer, with three direct probes each. By arithmetic, four such rounds have a probability of 0.03% at 30% loss.
- **A crash must not add load.** A search that nobody answers slows down to about one round a second, and all searches of an agent share 50 rounds a second.
- **The relay copies the bytes of a TLS connection between the two ends.** Nesting it in a stream would have paced and encrypted the bytes twice. The relay counts them, but does not pace them.
- **The acknowledgments of a relayed connection are no sign of life,** because they are the relay's.
- **Gateways are not reached through relays.** An agent must notice that its guests' packets do not arrive.

## Result

One run of `scenarios/zone-cut.yaml` on a saturated machine: the cut restarted no VM and was reported after 4.1 s. The longest disk write took 1.7 s, two VMs moved live across the cut,
and a crash in the connecting zone cost its VMs 4.7 s.

## What was deleted, and what stays

The rules above are gone, and `quorumcheck` has one query with two predicates. An owner that is cut from its disk, or from the gateways and most voters, now keeps its memory where it restarted before.

| Stays | Why |
|---|---|
| A voter that another voter hears keeps its vote, and an owner gets 15 s | The leader may be the slow one, or still be searching. |
| The relay of group requests in `multiraft`, and that of a post-copy | They act within 0.5 s, during a guest's pause. The transport needs 2 s. The first also covers a path that passes datagrams but no connections. |
| `health.compare` and `clusterstate.witness` | They ask about gateways and about leaders, which no relay changes. |
| Two queries of package `blockstore` | They end with that disk protocol. |

**Lost:** an owner that most voters reach, while no agent reaches both it and its disk, is no longer evicted. Its disk requests wait.

Tests that cut a link only to provoke another failure now call `DisableRelays`.
