# Timeouts that follow the round trip

## Problem

The second drill with 400 hosts collapsed during its setup, without a fault, and stayed so. Its machines' network has deep queues and drops nothing, so the
[budgets for packet loss](control-traffic-budgets.md) never applied. When the guests began to fill memory and disks, the round trip of one agent went from 19 ms to 1.4 s within 30 s.
Two minutes later, an ordinary agent of another run showed this:

| Observation | Cause |
|---|---|
| Median round trip of 1.9 s | Its own packets, about 4,700 a second, and those of the four other agents on the machine |
| 162 of 195 replicas leaderless, and 9,500 Raft messages a second for 0.2 commits | Every peer was suspect after 1.5 s. The election timeout and the leader's check of its quorum were 1 to 2 s. |
| 85 SYNs and 350 resets a second | Dials, and connections without an acknowledgment, failed after 2 s. |
| 9,839 duplicate reports (D-SACK) for 11,116 retransmissions, and a retransmission timeout of 1 s on 582 of 644 sockets | We had capped that timeout at 1 s, so that connections resume soon after a partition. The kernel repeated what only waited in a queue. |
| 820 heartbeats a second, twice the healthy rate | A late heartbeat asks for a reply. |
| 334 attempts for 68 requests | A hedge followed after 200 ms. |

Each timeout lay below the round trip that its own packets caused. The last release passed its one run of that setup. Runs without relays, and with the old disk protocol, collapsed too, so no single trigger is known.

## Design

A heartbeat now says how long its echo was held, which gives an exact round trip without further packets. Each 250 ms add one to a *delay factor*, up to 8. It rises at once and falls by one a second.
A host has one factor per peer, and one for the round trip that most peers reach.

| Rule | Follows |
|---|---|
| Timeouts for dials, acknowledgments, retransmissions and route probes | The peer's factor |
| A pause of up to 750 ms after each write to a control connection, in which frames collect. No probes of the health check. | The peer's factor, from 3 |
| A heartbeat asks for no reply and starts no search for a relay | The peer's factor |
| A peer becomes suspect and fails 1 s later per step | The host's factor. The peer's own counts if an eighth of the peers, and at least three, are late. |
| Raft ticks | The factor of the leader, or else of a majority of the voters |
| Request timeouts and retry delays | The host's factor |
| No hedges, relayed requests, optional lookups or orphan passes, and all that a lossy host does | The host's factor, from 3 |
| Heartbeats in every second tick | Both hosts' factors, from 4 |

A sudden delay looks like a partition until the first late heartbeat arrives. A host that misses more than seven eighths of its peers therefore counts as *stalled*. It keeps its burst of route probes,
and, if it has more than 48 replicas, its groups ignore a suspicion until the peer has failed.

No safety rule reads a factor.

## Options

| Option | Assessment |
|---|---|
| Only scale the timeouts | Built first. It did not recover: 280 packets a second on links for 192. Each late read still caused 15 path probes with their answers and cancellations, and each Raft answer had its own packet. |
| Batch in the Raft outbox | Not built. The pause in the transport also merges requests, answers, cancellations and pings. |
| Excuse every late peer | One late host would keep its leaderships and slow their groups. The elections for a few hosts are cheap. |
| Only the median | With a third of the hosts late, the others would campaign against them at full speed. |
| A limit on concurrent campaigns | Not built. Ticks bound their rate, and the pause bounds their packets. |
| Treat a late host as slow | A slow host is drained, and here every host is late. |
| Fewer heartbeats in a healthy fleet | Not built. Suspicion after 1.5 s needs two a second, and an eviction needs the voters to watch each other. |

## Results

RESULTS

## Costs

- While most round trips exceed 1.75 s, a crash is detected after 11 s instead of 4 s. A peer that was suspect before the delay began gets no extension.
- After an overload, timeouts and write pauses need 7 s to return to normal.
- A host with more than 48 replicas that loses nearly all peers at once starts its elections after 4 s instead of 1.5 s.
- Gossip keeps its own timeouts.
