# Where standby copies live

## Problem

Holding a 30 s notice takes about 6% of a link per copy ([deadline-refresh.md](deadline-refresh.md)). Between zones
that costs $123 per host and day, and the limit is $4. Inside a zone it is free, but a wave takes holders with their owners.

## Layouts

`EVAC_COMPARE_LAYOUTS=1 go test ./internal/memory/standby -run CompareHolderLayouts -v` simulates three zones of seven
hosts. One host has six guests with the proportions of `short-notice-heaps` but no drift. After an hour, it and other hosts of its
zone leave. The figures are the link seconds of what its migrations sent, in two runs. Surviving holders always have room,
and leaving ones supply nothing.

| Layout | Switch | Link | $ per day | 2 of 7 | 3 of 7 | Whole zone |
|---|---|---|---|---|---|---|
| One in another zone | `--standby-cross-zone-budget`, raised | 5.7% | 123 | 12.6, 12.8 | 12.4, 12.9 | 12.8, 12.8 |
| One in the zone, and a cold one | `--standby-single-zone-copy` | 5.8% | 0.3, 3.3 | 22.1, 21.7 | **31.4, 30.8** | 68.1, 66.5 |
| Two in the zone | `--standby-same-zone` | 11% | 0 | 15.3, 15.4 | **32.8, 32.7** | **119.8, 119.2** |
| Two in the zone, and a cold one | Default | 11% | 0.2, 3.5 | 15.0, 15.3 | 24.1, 15.0 | 68.1, 66.4 |

Only the default is within the budget, within 30 s for 3 of 7, and well within 120 s for the whole zone. Its 15.0 s for 3 of 7
is luck: no guest had both holders revoked. Its price is three times the disk space, and the cold copy's fill of $2.30, as before.
Between the two runs, cold copies got the whole budget between zones, so that lost ones are replaced. Without that, a fleet would
turn into the third layout within a few host lifetimes. A replacement takes about 15 hours, never-written pages first.

With the [lower band](../performance/refresh-cost.md#a-lower-band), one run each: 10.2, 10.2 and 10.1 s for the first layout, 19.6, 29.0 and 66.4 for the
second, 13.3, 31.5 and 119.8 for the third, and 13.4, 13.3 and 66.4 for the default. The order has not changed.

Not built:

- **Erasure-coded stripes.** No host would have a whole copy, so none could adopt it, and every VM would cross a target's
  link. By arithmetic, 2 + 2 stripes lose 11% of the VMs to a third of a zone, as do two copies, for the same traffic.
- **Packs in an object store.** The same bound at the target, and a refresh would need the old blocks' hashes on the owner.

## A guest starts in another zone

Hosts with 120 s on 25 Gbit/s, and idle guests, need no refresh to meet their notice. For them one copy in another zone is
both the cheapest and the safest. So copies in the zone are added only when the measured divergence would pass half of the
notice before two more fills could end. The fills run one after another, because a partial copy is worth little.

The cost: with 120 s notices, refresh falls from 1% of the link to the budget between zones, which is 0.07% of 25 Gbit/s.
Such a host keeps its deadline, but its evacuation ratio grows with the drift of its guests, until a copy is half stale and one
in the zone is added.

## The zone has no room

I had counted only the owner's link. But two hosts with 143 GiB each do not fit into the 49 GiB that each of five survivors has
free. A quarter of the VMs goes elsewhere, and all of their pages cross a holder's link and a target's. The first full drill
kept wave 1 live in 27.6 s and lost 3 of 33 VMs in wave 2. The causes:

| Cause | Change |
|---|---|
| Placement gave seven such loads to the two empty replacement hosts | A load chooses its target by a lease on the link |
| Reservations raced, so the largest VMs were often those left over | Each holder is asked for the largest VMs first |
| Only the primary holder was asked | So is any holder that lacks at most a quarter of the memory more |
| A load took 15 s, and another stalled, probably on a holder whose notice gossip had not yet shown | A load takes its blocks from all similar replicas, and outlasts the failure of one |

They were not measured one by one. On 10 hosts of half the size with 20 s notices, they turned 2 of 14 VMs lost into all live within 7.5 s.
Without cold copies, as when those are old, and with an empty host added, 5 of 13 VMs went elsewhere and all were live within 13.5 s.

## Open

- Scaled drills do not scale disk rates. At real size, a survivor of a third of its zone loads about 50 GiB, two thirds
  of it from its disk, so it needs over 2 GB/s for 15 s. A host's projection counts only its own loads.
- A zone with fewer than three hosts cannot have two copies, and the budget between zones is never exceeded to make up for it.
