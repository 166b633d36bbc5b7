# Admission counted the links of hosts without disk space

**Found by** an independent test of saving copies (a model), on real processes.

## How it showed

Nine spot hosts and three pool controllers with `--disk 4KiB` admitted 14 disks of 40 MiB, and three without the controllers. Notices in two zones and one crash then lost 4 of the 14.

## Cause

`Fleet.ProjectWave` divided the copies among the links of all staying agents, and knew no capacity.

## Fix

A host is a receiver only for the disks that fit its capacity. One that would be full before its link has carried its share leaves the rest to the others. Admission, `evac status` and
`evac host plan` share that projection. The cost is that clusters with small hosts admit fewer disks.

The rule uses the capacity, because gossip has no free space. A large host that is full of first and second copies still counts, and only `AssessSpace` covers it.

**Test.** `TestLinkCarriesAtMostTheCapacityOfItsHost`, and `test/bugs/fixed/admission-counts-hosts-without-space.sh`.
