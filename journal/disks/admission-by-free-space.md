# Admission counted space that hosts did not have

**Found by** reviews of [the limit by capacity](links-of-hosts-without-space.md) (a model), from the code.

## Causes

- A link counted up to the capacity of its host, even if that host was full or its volume had failed.
- Space was checked only for the three hosts of one disk. The rule for two zones checked links alone, so a fleet that was 85% full passed it without space for most second copies.
- Admission, `evac status` and the pool planner each derived the free space in their own way, from the hosts' answers, the catalog and a layout.
- The planner used the invariants only to keep a host. It launched none, and its planned count omitted those that it kept.

## Fix

`Fleet.AddReplicas` takes the replicas of all disks, and is the only source of free space for all three. A link counts up to the free space of its host and the third copies that may yield.
After notices in two zones few of those remain, and the missing copies must also fit. Gossip already had the conditions of a failed volume.

The planner adds empty hosts to its layout until no more disks leave the risk, up to twice the fleet, and launches that many. It launches none for a risk that hosts cannot end.

| Option | Verdict |
|---|---|
| Ask every host for its free space at each admission | Rejected. Admission already reads the catalog, which `evac status` must use anyway. It omits saved states, which yield to a second copy. |
| Leave the space after two zones to the replacements of the revoked hosts | Rejected. Nothing guarantees them, and the rule does not count on their links either. |
| Require that three hosts can copy their disks twice | Not built. It lowers their limit from 2 to 1.5 copy limits, and refuses the disks of the [reproduction](retention-until-full-strength.md) of another bug. |

That caused two regressions: [launches in the wrong zones](pool-launches-in-zones-that-end-no-risk.md), and [a limit by one small host](small-host-limits-two-zones.md).

## Cost

Without an object store, three equal zones of two or more spot hosts can be filled to 50%, where they took 75% or 85%. A catalog shard that does not answer hides its disks from the space check too.

**Tests.** `TestLinkOfHostWithoutFreeSpaceDoesNotCount`, `TestSecondCopiesNeedSpaceAfterNoticesInTwoZones`, `TestPoolPlansTheHostsThatDisksAtRiskNeed`, and
`TestDiskWithoutSpaceForTwoCopiesElsewhereIsRefusedOrReported`, whose second disk now needs twelve hosts instead of seven.
