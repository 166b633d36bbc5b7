# A pool ignored where disk copies fit

**Found by** an independent test of fleets (a model).

**How it showed.** 15 hosts of 1 GiB held five disks of 520 MiB. The pool terminated five hosts, which left two copies of each disk. After a notice it launched nothing, and one crash lost a disk, far below `max_hosts`.

**Cause.** The planner compared only sums of bytes. A copy needs its whole size on one host that has no other copy of its disk. That the drains completed was a [second bug](../disks/retention-until-full-strength.md).
With only that one fixed, they would never end, and no host would be launched for a missing copy.

**Fix.** Each host reports its replicas, and the bytes that the placement rules would grant to third copies. The planner places every copy that a disk lacks on the staying hosts, largest first.

- Copies that fit nowhere make the pool launch hosts, on demand at once if spot fails, and end its own drains.
- A host is drained only if its copies fit on the others. A surplus must also leave the space that admission requires, or `evac status` would report the result of the pool's own consolidation.
- The sums subtract the disk space that no copy can use, as they did for memory, so that the headroom consists of usable hosts.

The holders come from the hosts' reports and not from the catalog. The catalog is read every 5 s, so a new replica would use space on its host and still count as missing.

**Cost.** More hosts for large disks: 16 instead of 10 in this case. A report grows by 9 bytes per replica. The plan for 40 notices among 400 hosts with 6,000 disks took 0.2 s on an overloaded machine (`BenchmarkPlanOfALargeFleet`).

**Tests.** `TestPlanKeepsThreeCopiesOfEachDisk`, `TestPoolKeepsAHostForEachCopyOfALargeDisk`, `TestAvailableBytesAreThoseThatAThirdCopyCanUse`.
