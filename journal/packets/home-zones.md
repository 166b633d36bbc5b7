# Address pools and home zones

**Problem.** A packet took any gateway, so two of three crossed a zone on their way to the VM. That hop was the [largest cost](../../docs/cost.md) of a host, about $77 a day.

**Decision.** A /26 of the VM network has a home zone and a gateway there, and its VMs prefer that zone's hosts. The preference saves only money, so a deadline overrides it, and any gateway still carries any VM.
[Failover](pool-failover.md) and [public endpoints](public-endpoints.md) have their own entries.

| Rejected | Why |
|---|---|
| A route for each VM that follows it | Cloud routes take seconds to change, know no epochs, and have quotas far below 6,000. |
| Replies straight from hosts | The hosts that pause and vanish would have to fence themselves. |
| Evacuate to the fastest target, and always return | That target is usually the standby holder in another zone. Every revocation would cost a second move, and the hop until then. |

## When an evacuation stays in the zone

| Rule | Result |
|---|---|
| First: whole copies of the host's VMs fit two thirds of the remaining time | In `demo`, all 10 VMs stayed at home under notices of 25 and 30 s, at a ratio of 0.939. A lost target would have left little time for a second attempt. |
| Second: they also leave 40 s | Short notices behave as without pools. In `wave`, 39 of 60 VMs stayed, and the ratio was 0.326 against a limit of 0.25. The survivors filled their evacuation reserve, and the rebalancing then moved 23 VMs out of the zone. |
| Now: only a standby holder may use its reserve for the home zone | In `wave`, 19 of 57 VMs stayed, the ratio was 0.243, and the rebalancing moved none out of the zone. Migrations sent 784 MiB instead of 1.56 GiB. |

Each `wave` is one run on a saturated machine, and **both failed the limits of 100 ms** for the pause (328 and 306 ms) and the latency. Its worst host took 15.95 and 12.11 s.
Without pools, an idle machine has taken [5.4 s](../performance/earlier-figures.md#scaled-waves); the two were not compared under equal load.

The copy time is multiplied by the zone's leaving hosts per staying host, because they share those links.

- **A second standby copy, in the zone.** A target at home would otherwise load every page from the holder in another zone. The first copy stays there for the loss of a whole zone.
- **The search at home ends after 300 ms.** That zone may just have failed, and a restart must not wait for its hosts.
- **An anti-affinity group's spread outranks the home zone.** A pool over existing addresses would otherwise gather a group in one zone.
- **A VM returns if four hours of its traffic exceed the bytes of the move**, and its zone has a gateway. An idle VM stays away.

## Measurements

`cost`, at scale 128, one run each on a machine that other work saturated. Bytes are the report's `billed`, not multiplied by the scale.

| Between zones | Before pools, two gateways without a zone | Second rule, a gateway in each zone |
|---|---|---|
| Migration, per revocation | 308 MB | 225 MB |
| Gateway hop from hosts, per host and second when quiet | Not counted | 1.8 kB |
| The same per revocation | Not counted | 0.4 MB |
| Standby, per host and second when quiet | 3.4 kB | 5.1 kB |
| Worst evacuation | 12.2 s | 10.3 s |

All 66 moves with pools stayed in their zone. With a warm-up of 120 s, 7 of the first revoked host's 13 VMs loaded from another zone, 607 MB in all. None of the 26 VMs of the later hosts did. Of 27 rebalancing moves, 6 did, with 210 MB.

With the present rule and a warm-up of 240 s, **migration between zones fell to 83 MB per revocation**. All 71 moves stayed in their zone, and the worst evacuation took 4.3 s.
Eight moves after the evacuations loaded from another zone, which accounts for those bytes. The quiet gateway hop was again 1.8 kB per host and second. No run measured that hop with zoned gateways and no pools.

A later run with [packing](packing.md) passed on a saturated machine. All 47 moves stayed in their zone, so no VM had to return. Hosts sent 1.8 kB a second and 0.15 MB per revocation to gateways of other zones.
Times the scale, doubled for the other direction and at $0.02 per GB, that is **$0.80 per host and day**. All migration between zones, which would include any return, was 308 MB per revocation and 2.5 kB per quiet second,
or $2.92 at three revocations a day. The scenario has no shortage at home, so it does not measure what returns cost after one.

## What returns cost

The drill `cost-returns` is the worst case: each notice is too short to stay at home, and the replacement joins later. Both runs had scale 256 and a saturated machine.

The first passed, but only 2 of about 20 displaced VMs returned for their traffic. Hosts that had filled their reserve sent their smallest VM to the replacement, which was often a VM of their own zone, so the rebalancing displaced more VMs.
**A host now first sends a VM that is away from home.** In the second run, 12 of 20 VMs were home 345 s after time 0, and no VM at home was displaced. That run was interrupted there, so it has no verdict.
The other VMs probably waited for their first standby copy, which a busy machine fills slowly. That wait ends after 15 minutes.

| Per host and day, at three revocations that each displace 12.5 VMs | Measured | Cost |
|---|---|---|
| Returns | 232 MB for 12, or 5.0 GB each at full size | $3.70 |
| Gateway hop until 345 s, doubled for the other direction | 46 MB for two revocations | $0.70 |
| The same for the other eight VMs, if they wait ten more minutes | Arithmetic, at their 22 kB/s | $0.80 |
| **Hop and returns,** against a target of $8 | | **$5.20** |
| The evacuations out of the zone, which the target omits | 294 MB for two revocations | $2.30 |

The quiet hop of 1.8 kB/s is the same at the scales 128 and 256, so it is no traffic of guests, and multiplying it by the scale was wrong. It costs less than a cent a day.
