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

The simulated network gives each host a queue of up to 3 s that passes 16 packets a second per host of the fleet. Hosts run Raft, heartbeats and the transport, with groups of five, and each reads one group a second.
Other traffic suddenly holds every queue at 1.5 s, for 20 s. The packet limit stays afterwards. The command is `go test ./internal/cluster/multiraft -v -run SuddenDelay`,
with `-congested-hosts 40 -congested-replicas 150` for the larger fleet. Time is virtual. Rates are per host and second, and those of the overload cover its last 15 s.

| Fleet | Version | Healthy packets | Packets in the overload | Raft messages in the overload | Leaderless replicas 10 s after it | 23 s after it |
|---|---|---|---|---|---|---|
| 9 hosts, 540 replicas, 3 runs | Before | 78 to 83 | 157 to 160 | 260 to 267 | 540 | 540 |
| | After | 74 to 82 | 41 to 44 | 50 to 53 | 0 | 0 |
| 40 hosts, 6,000 replicas, 1 run | Before | 128 | 523 | 672 | 6,000 | 5,999 |
| | After | 128 | 125 | 60 | 0 | 0 |

Of the reads in the overload, whose timeout is 10 s, 38 to 51% still fail in the small fleet. Single runs of intermediate versions show what the steps gained:

| Step | Test | Before | After |
|---|---|---|---|
| Scaled timeouts | 12 hosts, groups of three, queues of 1 s | 720 of 720 replicas leaderless 30 s after the overload | 345 |
| Write pause, no optional calls and factors per peer, together | The same | 345 | 0 after 10 s |
| No health probes and no extra heartbeats to late peers | 9 whole agents with 18 VMs, whose healthy rate is 150 | 160 to 200 packets in the overload, and a relapse afterwards | 45 to 70, and none |

The small fleet uses half of that limit when it is healthy. In three runs of 300 s without other traffic, a few reads of one leader sometimes saturated its link, and left replicas without a leader for up to 15 s.
That failed about one test run in fifty. We first doubled the tests' packet limit and judged each replica by itself, which hid a bug. A follower that held a hedged request ignored its leader's
message to quiesce, timed out 1 to 2 s later, and woke the whole group with a pre-vote, on the link that was late already. Such a follower now stops its election timer, and ticks only until the request ends.
The three tests have their first limits and checks again. With those, 3 of 300 runs failed before the change, and none of 700 after it. Holding back a heartbeat while its predecessor is unanswered was considered, and not needed.

The rule for stalled hosts and the tick factor per group were added together with a change of the test, and have no figure of their own.
The simulated network has no retransmission timer, so only a unit test covers the scaled limit of that timer.

## Wrong guesses

- Raft alone seemed to be the loop. With whole agents, two thirds of the packets in the overload were probes of the health check, which stayed within their budget for loss.

## Costs

- While most round trips exceed 1.75 s, a crash is detected after 11 s instead of 4 s. A peer that was suspect before the delay began gets no extension.
- After an overload, timeouts and write pauses need 7 s to return to normal.
- A host with more than 48 replicas that loses nearly all peers at once starts its elections after 4 s instead of 1.5 s.
- Gossip keeps its own timeouts.
