# Pools follow the service of a gateway

**Found by** independent tests of the network and of the manual (models), and by two drills on 400 hosts.

| Fault | What happened |
|---|---|
| 20% loss, or a process that runs for 20 of 320 ms | 11 to 38 of 100 requests ended within 100 ms, beside idle gateways. |
| A new gateway drops the overlay's port; a restarted one drops forwarded packets | It took pools from a healthy one, for good. |
| The link to the clients is down | The pools stayed. |
| A rolling restart by `/readyz` | Half of the gateways exited without a handover. |
| Two gateways lose each other | Both claimed all pools, and the routes alternated. |

`evac status --check` passed in each case.

**Cause.** A gateway counted as able to serve if its control port answered. Moving pools for slowness had been [rejected](pools-under-overload.md), because it overloaded the next gateway.
That came from the assignment: contiguous ranges were computed anew, so the loss of the first of four gateways put all its pools on the second.

**Fix.** Each gateway grades itself from good to failed (`poolclaim/service.go`), and every decision about pools ranks by that grade.

| Rule | Why |
|---|---|
| The gateway probes a few agents of each zone over the overlay, 20 times a second | Agents ping only while their guests send, and probe one gateway in several seconds. A new gateway needs a verdict before it has traffic. |
| All gateways probe the same agents, ignore a minority of bad ones, and go by their best zone | A slow or lost zone would otherwise be blamed on its gateway. |
| A delay counts from the time when the probe was due | A process that is stopped for 94% of the time sends only while it runs, and would measure 1 ms. |
| The holder releases pools, and only while a peer is clearly better | One node decides, so no pool moves twice. If all are slow, nobody is better. |
| Lost and released pools go by their index modulo the candidates | It needs no agreement on history, and spreads any range evenly. Contiguous ranges remain for rebalancing, since heartbeats carry them. |
| The return waits for a minute, and doubles; so does a released pool's stay | An overloaded gateway looks healthy once it is relieved, and a flooded pool overloads any gateway. |
| Gateways exchange a few client addresses, and each looks up its routes to them | No setting names the clients. A remembered client alone was rejected earlier, because its network may be retired. A peer's route proves that it is not. |
| Polls between gateways are relayed by agents, and hooks are ordered by a clock that follows the fastest peer | The alternating claims, and a route that skew left wrong for a minute. |
| A stopping gateway decides after a new round, and waits 5 s for a peer that is not ready yet | It used the round before the signal. |

| Rejected or failed | Why |
|---|---|
| The round trip of the route heartbeats | They use TCP, so they miss a blocked overlay port, and they too are sent only while the process runs. |
| Each holder publishes a successor for each pool | A gateway that never saw that plan and one that did can each wait for the other. |
| A setting for the clients' interface | A default must be right without it. |
| A starting gateway ranks last for every pool (tried) | At a cold start the first to finish its measurement took all pools. Exempting every pool without a known claim let a gateway that restarted within a round take its own back unproven. The exemption now needs all gateways to be new. |
| One sample of a client, resolved in the next round (tried) | A link that failed within 0.5 s of the first client left no sample. Peers now confirm a route to a client that the gateway cannot resolve. |
| A failed gateway releases to any peer with a lower average of failures (tried) | When all failed within a second, a third of the pools moved to the last one. |

**Four regressions of the first version,** found by an independent test of the fix (a model), each with a script:

| Regression | Cause | Fix |
|---|---|---|
| Loss between two zones moved a pool from its intact gateway onto the lossy path. | The five probed agents could have their majority in one zone. | Each zone is probed, and the best counts. |
| One agent with 12% loss degraded healthy gateways at random. | In one second, its 2 or 3 failures of 20 were no outlier. | Outliers are judged over 4 s. A busy machine then still degraded one gateway, at 5% for 3 s, so its average must now exceed twice the peer's by 3 points instead of 1. |
| An isolated gateway kept its pools if the standby served no DNS. | Every defect had the grade of a gateway that forwards nothing. | Five grades: good, without DNS, slow, doubtful, failed. |
| After a change of uplinks, all gateways failed `/readyz` for good. | A link that had once led to a client was remembered until its deletion. | It is forgotten when the route leaves it while it runs, or when a client's packet arrives. Without a hook it does not count. |

**Measured** on one busy machine, one run each. `degraded-gateway-under-load` has four gateways at 60% of their links, and players that send every 20 ms. These are the worst players' p99 gaps, in ms.

| Fault of one gateway | Before | Its players, from 10 to 20 s | The others, from 0 to 40 s | Most moves of a pool |
|---|---|---|---|---|
| 20% loss each way | 68 | 38 | 43 | 1 |
| Stopped for 400 of 500 ms | 39 | 30 | 29 | 1 |
| Overlay port closed | 31 | 29 | 29 | 1 |
| All four stopped for 400 of 500 ms | 33 | 440 | 436 | 0 |

In `gateway-restarts-in-random-order`, the longest gap of ten planned restarts was 67 ms, and that of ten crashes 1.9 s with a hook of 1 s. No connection broke in any run.

The repair of the retired uplink let any client's packet end the defect, so one internal monitor kept a pool on a gateway without its uplink. An independent test of the fixes (a model) found that.
Only a client that the lost route would have served now ends it (`TestOnlyAClientOfTheLostRouteShowsThatItsLinkIsReplaced`, `internal-client-hides-lost-uplink`).

**Costs.** Each gateway sends and receives 20 datagrams a second for each probed agent, which is 180 with three zones, and those agents wake 20 times a second. `/readyz` passes about 1.5 s later.
A pool can leave its zone, where traffic is billed. A firewall that forbids only the test packets keeps a gateway with a hook from getting pools while a proven one exists.

**What remains.** Loss or filtering on the clients' side only, or towards only some zones, moves no pool. Up to about 4% of loss per round trip is tolerated. A gateway that is over 25 ms further from its nearest zone than another counts as slow.

**Tests.** `poolclaim/service_test.go`, `gateway/service_test.go`, and eleven scripts in test/bugs/fixed, of which `lossy-gateway-keeps-pools` has both faults.
