# One small on-demand host limited a fleet in two zones to its size

**Found by** an independent test of the fixes (a model). It is a regression of [admission by free space](admission-by-free-space.md).

Eight spot hosts of 4 GiB in two zones refused a fifth disk of 32 MiB, but only beside an on-demand host of 128 MiB.

## Cause

The space check for notices in two zones left a copy to the replacements only if no lasting host was large enough for the disk. One such host therefore had to hold all disks.

## Fix

The check applies to a disk only if two spot hosts that are large enough for it outlast the notices. On-demand hosts add their space, but never make the check apply.

| Option | Verdict |
|---|---|
| Apply it if any two hosts last | Rejected. Three controllers with a small `--disk` would still limit the fleet. |
| Apply it if the lasting hosts could hold all copies when empty | Rejected. That exempts three equal zones as soon as they are over half full, which is the case to refuse. |

## Cost

Beside on-demand hosts or a single spot host in a third zone, disks again depend on replacements after notices in both zones, as they do without those hosts. Two small spot hosts in a third zone still limit the fleet, and the links of all lasting hosts still count for the copy limit.

**Tests.** `TestSmallHostsBesideTwoZonesLimitSpaceOnlyAsThirdZone` and `test/bugs/fixed/small-on-demand-host-limits-two-zones.sh`.
