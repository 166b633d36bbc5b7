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

## Tests

With the `Settled` check removed, the 12 seeded partition tests still passed, because none of them
leaves a follower with an acknowledged but unapplied entry.
`TestReplicaStopsVouchingOnAppendWithoutLearningOfCommit` builds that state and fails without the check.

Under `-race`, 2 of 4 runs of this package crashed inside the race detector. In Go 1.26
(`runtime/time.go`) all timers of a synctest bubble share one race context, and a timer that is
already due runs on the calling thread. With `GOMAXPROCS=1`, 0 of 10 runs crashed, so race builds of
the tests set that.

## Packets that wait in a lagging gateway

In two 400-host runs one packet of the source reached a client 121 and 182 ms after the target's first
reply. `TestFrozenGatewayPassesNoPacketOfSupersededEpoch` reproduces it: it stops a gateway process for
200 ms, too short to void its leases, while the source sends and the target takes over. Before the fix the
old packet passed, both with the announcement queued behind it and with none.

| Option | Assessment |
|---|---|
| The target waits for every gateway's acknowledgement | A slow gateway stretches every pause. Not built. |
| Handle announcements ahead of queued packets | A full socket drops the announcement, which is exactly the overloaded case. It would also reject the source's last packets in a healthy cutover. Not built. |
| Drop every packet older than a bound | Safe, but each scheduling delay of a gateway becomes a TCP timeout for all VMs. Not built. |
| Send times in the datagram | Also covers delay in the network, but needs a clock estimate per pair, and a link with a standing queue would pass nothing. Not built. |
| **Hold a packet older than 40 ms until its sender confirms** | Does not depend on any message arriving. A running VM loses one round trip and no packet. Chosen. |

The age counts from the kernel's receive timestamp. A later packet of the same epoch also confirms, so a busy
VM needs no extra message. 40 ms leaves 60 ms of the checker's allowance for the network.

The price: if a gateway lags by more than 40 ms at a cutover, the source's last packets are dropped and the
target retransmits them. `TestCutoversUnderLoadLoseNoPacket` assumed that they always pass, and failed once on
a loaded machine after the change. It now pauses the source with no output in flight, and changes the route
while input is in flight. A freeze of the gateway's whole machine delays packets before the timestamp, and so
counts as network delay.
