# Probing every cutover

## Problem

A pause sample needs a probe that runs before the cutover. The drill starts probes ahead of its own notices and faults, and otherwise when its
poll, once a second, shows a migration. The first move of a drain can end between two polls. That alone failed the half-hour drill of
[host pools](../hosts/host-pools.md), for 2 of 170 migrations. A move that makes room, or that leaves a slow host, has the same race.

## Options

| Option | Why not, or why |
|---|---|
| Probe every VM of a pool | It covers one cause. At 100 requests a second for each VM, it does not suit a fleet. |
| Poll faster | It narrows the race and costs every host. |
| Announce drains 3 s ahead, like rebalancing | It slows the product for the sake of a test. |
| Hold each migration at its start | It delays the long ones too, which a poll would have seen in time. |
| Hold it at the cutover failpoint | The guest is paused there. |
| **Repeat the pre-copy until the drill exempts the VM** | Only a migration that would have had no sample is delayed, and its dirty set stays small. |

The failpoint `unprobed` is off on a host with a notice or a partial fault, all of whose VMs are probed. It gives up after 5 s, so a host that the
drill cannot reach still moves its VMs.

## Result

`host-pools-short` cut to 75 s, with 24 VMs of 512 MiB on hosts of 5 GiB so that moves are short. Old and new ran at the same time, on 26 cores at a load of 60 to 90.

| Seed | Unprobed cutovers, old | New | Longest pause, old | New |
|---|---|---|---|---|
| 1 | 10 of 63 | 0 of 71 | 119 ms | 102 ms |
| 2 | 2 of 67 | 0 of 71 | 128 ms | 199 ms |
| 3 | 4 of 66 | 0 of 69 | 133 ms | 206 ms |

The third new run failed the pause limit of 200 ms. That migration left a host under notice, where the failpoint is off, and its source measured 59 ms.
In the runs of seeds 2 and 3, the median pause of migrations from hosts without a notice was 54 and 41 ms before, and 48 and 47 ms after.
