# Pools of an overloaded gateway

**Problem.** In a run of `ferrowood` on 400 hosts no gateway failed, yet the 12 gateways logged 5,095 claims of 384 pools after the initial ones, and requests waited for minutes.
Each gateway's machine carried 45,000 to 60,000 packets/s, and queued or dropped the rest. A peer was [silent](pool-failover.md) after three polls that each timed out after 0.5 s.

The first claims came about 35 s before the wave. Each of the first three episodes had one shape: two gateways of a zone divided 32 pools, while a third claimed 32, and soon the rest of the zone.
An unready gateway runs no hook, so the cause was silence, in both directions: **the overloaded gateway took its peers for silent, and claimed their traffic too.**
That is inferred from the claims. The logs had no ready sets, which they have now.

**Decision.** Failover takes 1.5 s only while the polls are otherwise punctual (`poolclaim/peers.go`).

| Rule | Its case |
|---|---|
| A poll can take 10 s, and each peer has at most one | A round trip above 0.5 s made a peer silent for good. |
| A report lists the ready peers that have just answered, and such a peer is not silent | One TCP connection waits for retransmissions, or two gateways lose only each other. |
| The timeout is three times the longest gap between a peer's answers in 30 s, at most 10 s | Lasting overload, and flapping. A restart or a gap of 10 s does not count. |
| While most peers, and at least two, miss rounds, the timeout is at least 4.5 s | The start of a local overload, when no gap has been measured. |
| The 3 s without the agents, after which a gateway is unready, grow with the median timeout | The agents' answers share the gateway's queue. |
| After a change of the ready set, unchanged routes are repeated over 10 s | Every gateway ran all hooks at once. A pool that a peer is known to have claimed does not wait. |

| Rejected | Why |
|---|---|
| A fixed timeout of 10 s | Every crash would stall its pools for that long. |
| No claims at all while most peers are silent | The last of three gateways must take over. |
| Another gateway's contact resets the count of missed rounds | That contact is up to two rounds old, so every failover would be later. |
| The agents' `liveness.Monitor` in place of the three rules for timeouts (commit "poolclaim: judge peers by a liveness monitor") | It passed every test but one, ten times each. It measures round trips and forgets an outage, so the flapping gateway caused 22 to 26 route changes instead of 4. A peer with heartbeats but no answers would never be silent. Both need the rules again, beside a second protocol, whose estimate would also delay the route heartbeats. |
| The duration of a successful poll as the measure (tried) | A connection fails after 2 s without an acknowledgment, so the longest gaps were never measured. The flapping test kept its 20 route changes. |

**Measured.** Route changes in 60 s on `simnet`, with eight gateways and eight pools. The old rules ran once, and the new ones 90 times. No rule was measured alone, and the 400 hosts were not run with them.

| Links | Before | After |
|---|---|---|
| One gateway loses 30% | 2 | 0 |
| All lose 30% | 8 | 0 |
| All have a one-way delay of 150 to 600 ms | 812 | 0 |
| All lose 30%, with a delay of 100 to 400 ms | 1,041 | 0 |
| One of three gateways is isolated five times for 2.7 s, within 90 s | 20 | 4 |

**Limits.** A gateway that crashes within 30 s of a late answer keeps its pools for up to 10 s. A simultaneous loss of most gateways takes 3 s longer than that of one.
A gateway whose link goes from punctual to 1.5 s of total loss still loses its pools once. These rules add no capacity: an overloaded gateway stays overloaded.

**Tests.** `poolclaim/overload_test.go`.
