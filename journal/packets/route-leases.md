# Route leases: vouches as deltas on heartbeats

## Problem

A forced takeover must know that no gateway still passes the old owner's packets, even a gateway
that nobody can reach. There are 6,000 addresses, 12 gateways and 400 agents, and idle Raft groups
must stay silent.

## Options

| Option | Assessment |
|---|---|
| Register gateways in consensus and collect acknowledgements | Faster takeover when all answer, but it needs the lease anyway for one that does not, plus a registry. Not built. |
| A lease per address from its leader | 144,000 renewals/s at 500 ms, and it wakes idle groups. Not built. |
| A heartbeat per gateway and agent; a majority of replicas vouches | 24 calls/s per agent, with an empty delta when idle. Chosen. |

Every forced takeover thus waits 3.15 s. The proof is in the comment of package `routelease`.

## Decisions

- A vouch change and the renewal travel in one reply, so no acknowledgement protocol is needed: the
  gateway cannot renew a vouch without also learning that it was withdrawn.
- The gateway stores the lease start per route instead of deriving validity from current vouches.
  Deriving it would open a gap at each membership change, when the replicas briefly disagree.
- The Raft callback only marks the group dirty, and the heartbeat handler reads the replica. That
  keeps the order that the proof needs and adds no lock to the append path.
- Elapsed time is the larger of the monotonic and the wall-clock interval. CLOCK_BOOTTIME would also
  count through a suspend, but it does not follow virtual time in tests.
- A gateway that misses its own ticks for 1 s voids its leases. A 2 s freeze is shorter than the
  lease, and the socket may hold packets from before a handoff that clients have already seen.
- A reused address belongs to the route with the latest lease start, so a new VM need not wait for
  the lease of a deleted one.

`BenchmarkHeartbeatRound` (400 agents, 6,000 routes): 6.9 and 7.7 ms per 500 ms round, without
allocation, on a shared AMD EPYC virtual machine. The table lock is held for about 18 µs at a time.

## Limits

The lease check and the TUN write are not atomic. A gateway that is stopped between them writes that
one packet when it continues. Closing this needs a deadline check in the kernel, such as a tc filter.

A vouch for a new epoch arrives over TCP and can overtake the old owner's last packets in a
backlogged UDP socket. They are then rejected and TCP retransmits them.

## Heartbeats that grow with the fleet

A heartbeat per gateway and agent makes the total grow with the product of the two counts. At first a gateway's 500 VMs had 2,500 votes all over the fleet. Since the VMs of adjacent pools
share their neighborhood, a gateway with a quarter of a zone's pools uses, by arithmetic, the routes of about 150 of 400 agents.

| Option | Assessment |
|---|---|
| Agents that collect the vouches of 16 others | Removes the product. But a third host could then forge or withhold vouches, and an agent would no longer learn from a heartbeat that its path to the gateway works. Not built. |
| No heartbeat without a route in use | The first packet of a route waits for a round trip to voters that may have changed. A source would not redirect such a gateway. Not built. |
| **Every fourth heartbeat without a route in use** | Chosen, above 96 agents. Every lease stays valid, with 1 s to spare instead of 2.5, so a gateway can still take over a pool at once. The proof is unchanged. |

By the same arithmetic a gateway sends 420 instead of 800 heartbeats a second at 400 agents, and 700 instead of 2,000 at 1,000. **That is still linear in the fleet,** with a quarter of the slope.
A test with 120 agents checks the two rates and the leases. The gateway's CPU time was not measured.

**A later change bounds that rate.** From 500 agents on, the idle interval has a tick for every 100 of them, up to 20 s. A gateway then sends 200 to 250 idle heartbeats a second up to 4,000 agents, beside about 300 for
its own routes. The price is the option rejected above, in a milder form: most unused leases lapse, and a route's first packet waits for a round trip to voters that were current at most 20 s ago. Agents keep nudging a gateway for 30 s,
so a new route still appears at once. A test with 120 agents and a smaller divisor checks the rate and that round trip. No fleet of that size has run with it.

The idle ticks depend on the agent's ID. In step, all leases would be older than 1.2 s for 40% of the time, and the gateway would stop claiming pools while the catalog is down.

## Tests

With the `Settled` check removed, the 12 seeded partition tests still passed, because none of them
leaves a follower with an acknowledged but unapplied entry.
`TestReplicaStopsVouchingOnAppendWithoutLearningOfCommit` builds that state and fails without the check.

Under `-race`, 2 of 4 runs of this package crashed inside the race detector. In Go 1.26
(`runtime/time.go`) all timers of a synctest bubble share one race context, and a timer that is
already due runs on the calling thread. With `GOMAXPROCS=1`, 0 of 10 runs crashed, so race builds of
the tests set that.

## Packets that wait in a lagging gateway

[Permits](delayed-packets.md) have since ended the dependence on an announcement.

In two 400-host runs one packet of the source reached a client 121 and 182 ms after the target's first
reply. `TestFrozenGatewayPassesNoPacketOfSupersededEpoch` reproduces it: it stops a gateway process for
200 ms, too short to void its leases, while the source sends and the target takes over. Before the fix the
old packet passed.

| Option | Assessment |
|---|---|
| The target waits for every gateway's acknowledgement | A slow gateway stretches every pause. Not built. |
| Handle announcements ahead of the packets of the same socket | A full socket drops the announcement, which is exactly the overloaded case. Not built. |
| Drop every packet older than a bound | Each scheduling delay of a gateway becomes a TCP timeout for all VMs. Not built. |
| Hold a packet older than 40 ms until its sender confirms that it still runs | Safe even if every announcement is lost, and was the first fix (commit 17a2dec). **It collapses under overload**, see below. |
| The same, with confirmations recorded ahead of the shards' queues | No better. Not committed. |
| **A second socket for announcements, read before forwarding** | Packets cannot delay or fill it, and a backlog costs nothing extra. Chosen. |

A gateway reads the fence socket every 5 ms while it forwards, and applies a fence 30 ms after its kernel
timestamp, so that the source's last packets still pass a gateway that is slightly behind. The sum of at most
40 ms leaves 60 ms of the checker's allowance for the network. The price is one more UDP port, and that safety
depends on one copy of the announcement or the redirect arriving. A stall of the gateway's whole machine delays
packets before the timestamp, and so counts as network delay.

The first fix passed its tests and five rehearsals. Its defect was found only after a 400-host run had failed on a
starved gateway ([full-wave.md](../performance/full-wave.md)). A temporary test then sent 25,000 UDP echoes a second to 250 VMs,
through a gateway process that was stopped and continued in a cycle. The table has the share that was answered within
the 3 s of the load, in two runs each. Each variant ran beside one without a check, on a machine at a load of 35 to 70.

| Stopped / running | No check (six runs) | Confirmations | Recorded ahead | Fence socket |
|---|---|---|---|---|
| 60 / 15 ms | 95 to 99% | 49, 62% | 0, 21% | 97, 97% |
| 60 / 6 ms | 72 to 97% | 5, 13% | 15, 15% | 87, 89% |
| 60 / 2 ms | 32 to 69% | 8, 10% | 7, 10% | 32, 40% |
| 30 / 1 ms | 47 to 98% | 40, 64% | 70, 75% | 61, 80% |

At 10,000 echoes a second the confirmations looked harmless in one of two runs. They need a round trip whose answer is
read within 40 ms, and a saturated gateway rarely manages that.
