# Budgets per agent for the packets that follow a loss

## Problem

A drill with 400 hosts on 80 machines collapsed during its setup, before any fault, and never recovered. The first standby copies had loaded the links, and one machine lacked CPU time.
Minutes later an ordinary agent still sent 16,000 datagrams and 8.4 MB a second. Its machine's network carried 40,000 packets a second and dropped 16,000. All 225 of its replicas were leaderless.

A capture of 2 s, sorted by IP length, showed two senders. Both were newer than the last release.

| Bytes | Sent per second | Kind | Why loss multiplied it |
|---|---|---|---|
| 524 | 6,400 | Control probes of `health`, and their echoes | Each peer with a stalled exchange got 20 of them per tick, to outweigh one jumbo frame. Each made that peer start an exchange too. |
| 9000, 77 | 290, 410 | The full-size and the minimal probe of the same round | The same |
| 74 | 2,600 | Direct route probes and replies | Three per late peer, five times a second |
| 137, 83 | 1,700 each | Route probes to a relay, and from it | The budget exempted each route that knew a relay, and any relayed heartbeat made the receiver such a route. |
| 192, 138 | 240, 260 | Heartbeats to a relay, and from it | A route that the budget had starved stayed in its first round, and sent three copies of each. |
| 129 | 510 | Heartbeats | A late one asks for a reply, which at most doubles them. |

Every one of these rules was designed for one bad path and was cheap for one. The agent had about 150 peers.

## Options

| Option | Assessment |
|---|---|
| Exponential backoff per peer | Its floor still multiplies by the peers, and one lucky reply resets it. Not built. |
| One limit on all datagrams of the socket | It would drop heartbeats, and `health` would take its own drops for losses. Not built. |
| No relays at all while most peers are late | A host that is cut from most of its peers needs them most. Loss differs from a cut in that heartbeats keep arriving, with gaps. |
| A budget per agent for each kind, and smaller ones while the host is lossy | Taken. |
| A budget for dials | Not built. The agent opened 125 connections a second, and one dial per peer and class is in flight, so they stay below the heartbeats. |

- **Routes.** Searches share 50 probes a second, copies 50, and searches for silent peers 30, so that a crash leaves the burst to the next cut. Routes that have moved to a relay share 25 rounds a second. A direct reply ends the probes until the next late heartbeat.
- **Health.** Six paths and the witnesses get probes in a tick. A round that follows a complete one is free, because the path has just carried it. All others share 24 control probes a second.
- **A lossy host** has had gaps in the heartbeats of most peers for 3 s. Its route budgets are an eighth, its standby copies pause, and it reports no `peer_unreachable`, whose confirmation takes 21 exchanges.
  With more than 48 awake replicas, Raft ticks every 400 ms and wakes 31 replicas a second.

## Results

Datagrams per host and second in the simulated network, with transport, heartbeats and health checks only. Each host watches all others. Nine seconds of 40% loss are followed by a link that carries about four times the healthy rate.
The healthy rate is two heartbeats per peer. The others are single runs of `go test ./internal/control/health -v -run 'Fleet|ZoneCut' -fleet-hosts 121 -fleet-peers 120`. CI runs them with 19 hosts.

| 121 hosts | Healthy | First 6 s of loss | Next 3 s | 5 s after the loss | Suspect watches then | Two zones cut |
|---|---|---|---|---|---|---|
| Before | 240 | 4,817 | 5,389 | 6,580 | 11,353 of 14,520 | 1,206 |
| After | 240 | 1,167 | 388 | 241 | 0 | 443 |

The first seconds spend the bursts, which a zone cut needs to keep every peer from becoming suspect.

In a separate test with five hosts, 96 groups and no connections, a replica sent 15 to 17 Raft messages a second before, and 4.0 to 4.4 after. A first attempt lengthened only the tick, and on three hosts gained
about a fifth. The second also limits the wake-ups, because each change of a suspicion restarts the probes and early campaigns of every leaderless replica, and one tick without loss no longer ends the lossy state.

The pause of standby copies has a unit test, but no measurement on a congested link.
These rules now also apply under [delay](recovery-from-delay.md).

## Retries outside package retry

The creation of a VM and the first read of the settings repeated at fixed intervals, and now use `retry.Backoff`. A search of the source for sleeps and delays left these loops, which call other hosts or a provider. None was measured alone.

| Loop | Delay | Jitter |
|---|---|---|
| `supervisor`: proposals, and the handoff | 50 ms | No |
| `streammigration`: resumption | 50 ms | No |
| `diskclient`: attachment, reads, imports and changes of members | 100 ms | No |
| `standby`: delegated and saved loads | 100 ms | No |
| `agent`: join | 250 ms | No |
| `evacuation`: search for room; failed targets | 300 ms; doubles from 1 to 16 s | No |
| `poolcontrol`: reports; the provider | 0.5 s; 2 s | No |
| `repair`: sources | 1 s | No |
| `diskleader`: passes; hosts that were tried | Doubles from 0.1 to 1 s; from 2 to 60 s | No |
| `conversion`, `checkpointer`, the tracker of `replicaserver` | Double to 2, 15 and 10 s | No |
| `objectstore`, the fills of `replicaserver`, a shutdown's admission | Various | Their own |

## Costs

- With 50 relayed peers, each route is tested every 2 s, so connections return to the direct path after 8 s instead of 1 s.
- A host that is lossy and also cut from many peers finds relays for few of them, and suspects the others.
- A host with 50 paths of too small an MTU needs about 15 s to limit them all, by arithmetic.

## Wrong guesses

- The 3,288 changes of disk members looked like a second loop. No disk had more than seven, and 617 only ended a commit limit.
- The collapse seemed to begin when 6,800 standby copies were lost within 12 s. That was the end of their leases of 45 s. It began earlier, when 1,900 disks lost a replica within 4 s.
