# An earlier recovery prevailed over a later one

**Found by** a review of the documented limits, and shown on real processes by an independent test of the operator's tools (both models). In a fleet of two, each host was
recovered while the other was off. Afterwards 2 to 4 of 6 VMs were `running` and unreachable. When the first host returned, a VM was `disk_lost` and a snapshot was an earlier one.

**Cause.** Neither recovery knew of the other, so 12 random bits ordered them, separately in each group. The gateway ignored each address group that had drawn the lower
generation. Both histories also used the same epochs. Only the catalog had a bound, which gateways kept in memory.

**Fix.** Each gateway stores the fences of all groups. A recovery sends them, and a gateway that was down fetches them from an agent. A recovery asks the gateways and starts a
higher generation. If it has missed one, it also skips 65,536 epochs per earlier recovery. Gateways pass no fence on, because that would delete the only survivor.
The calls are those of format version 2, and a gateway of that release refuses them harmlessly.

| Considered | Why not |
|---|---|
| The time as the generation | It has 23 bits. Steps of two minutes last 32 years, and two recoveries within one step would get the same replica IDs. |
| One counter for all groups, in gossip | Each `evac vm recover` would use up one of the 2,047 generations of every group. |
| The generations in the gateway's routes | They cover only address groups, and end with the process. |

**Cost.** Two more calls to each gateway per recovered group, each up to 2 s if gossip lists a gateway that does not answer. One file on each gateway.

**Tests.** `TestLaterOfTwoRecoveriesWithoutCommonAgentPrevails`, `TestFenceArchiveFetchesMissedFenceAndKeepsItAcrossRestart`.

## What cannot be fixed

Two recoveries that reach no common agent or gateway cannot learn their order.

A recovery beside a majority that is only cut off discards what that majority commits (`recovery-beside-running-majority`). To the majority, the cut looks like the crash
of a minority, beside which it must keep serving. To the operator's side, it looks like the loss that the command exists for. Refusing while a known gateway is silent would
refuse every recovery after the loss of a zone, and the override would be the confirmation that the command already requires.

## Later

`recovery-beside-running-majority` is now a documented limit, and the confirmation names the hosts and gateways that are down. See [collect, plan, apply](collect-plan-apply.md).
