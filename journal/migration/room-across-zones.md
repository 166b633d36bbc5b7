# A zone preference that prevented making room

**Found by** an independent test of the moves (a model). A VM of 600 MiB missed its deadline and stayed `pending`. It would have fitted if a VM of
200 MiB, the only member of its anti-affinity group, had moved to an empty host in another zone.

## Cause

Making room used the search for a better target, which makes no concession. A member's preference for its zone thus became a requirement.

## Fix

`ReserveRelocation` gives up the preferences that the displaced VM would give up. It takes no reservation away and uses no unhealthy host,
because the small VM is safe where it runs.

**Cost.** A group can be uneven or share a host until the usual repair finds room.

**Tests.** `TestGroupMemberLeavesItsZoneToMakeRoom`.
