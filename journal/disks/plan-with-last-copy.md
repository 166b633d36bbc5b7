# A plan that omitted the copy of a disk

**Found by** the drill `last-copy`, whose evacuation took 4 s against a plan of 0.5 s.

**Cause.** Each host made its projection as if it alone had the notice. It counted a last copy only once every holder was really leaving.

**Fix.** The request names all selected hosts, which needs cluster version 3. A host counts the disks that have no complete replica elsewhere, and its VMs get the time that
their copies leave. The plan also lasts until the largest copy has crossed one link, because a copy has one receiver however many hosts send it.
That receiver is not known yet, so the host assumes its own link rate.

An earlier attempt stopped at the agent of the call, which does not know how much of a disk is allocated. The holders do.

An independent test of that fix (a model) gave three such disks one staying host. The plan said 9 s, and the copies needed 27. The agent of the call now also
divides all copies by the links that stay. The same test saw times of minutes for 10 s after an import, because the estimate assumes that recent guest traffic continues; that errs on the safe side and stays.

Both estimates are now calls of the [one projection](../disks/disks-that-share-hosts.md): hosts report the bytes of their last copies, and the agent of the call projects them together.

A host's row also showed no VM at risk although a VM fitted on no other host, because each host judged only time. The agent of the call now adds those VMs to the row
(`TestPlanListsVMWithoutCapacityInItsHostsRow`).

**Tests.** `TestPlanIncludesTheTimeOfALastCopy` and `TestPlanIncludesTheLinksThatReceiveLastCopies`.
