# Anti-affinity groups across zones

## Problem

Anti-affinity knew only hosts. Of 100 groups of three, 65 began with a majority in one zone, and 88 had one after three waves. All members
could pause at the same moment.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Each search reads the other members from the catalog | Puts 16 shards on the path of every evacuation, and two members that leave together still choose the same free zone. |
| The catalog assigns each member a home zone | Needs new state that every delete, update and catalog rebuild must maintain, and version 1's VMs have none. |
| Choose at creation, then stay in the zone, and repair from one place | Staying needs no knowledge of the others. The repair is needed anyway, after the loss of a whole zone. |

A create reads its group from the catalog, under a lock of its agent, because `apply` sends its creates concurrently through one agent. The leader of
the first catalog shard repairs: polling by every host would cost 400 times as many views.

Staying has a price: the first standby holder is in another zone, so the member's pages cross the target's link instead of being adopted in place. That is
given up when whole copies would need more than half of the time left.

## Turns

A lock with a release would need a timeout anyway, so a turn is just 300 ms on the clock of a host that the group's name selects. The wait comes between two
pre-copy rounds. Waiting at the pause itself would have added everything written meanwhile to that pause.

## Failover timeout

Only the eviction waits longer. Suspicion, the suspension of the address and the removal of the host's disk replicas are unchanged, because they cost
nothing that a returning host cannot take up again, and no fence depends on the timeout.

## Result

In the simulation, with nine hosts in three zones (`EVAC_SIMULATION_GROUP_COUNT=100`, one run), 100 groups of three had no majority in one zone at creation,
nor at any check after waves of one and two of a zone's three hosts. After each of two waves that took a whole zone, all 100 had one, and the repair ended 102 s
and 92 s after the replacements had joined. No VM restarted. The repair moves one VM per host at a time, each after its announcement of 3 s, and that is its limit.
