# A VM that could not be saved kept its target's link

**Found by** an independent test of client histories (a model). The source's link was ten times as fast as that of its only target. A large VM of a high priority could not arrive in time,
and was warned of that, but it kept the link. A small VM that needed a third of the notice restarted as well.

**Cause.** The plan judged what fits by the local link alone. Only the warnings knew the links of the targets.

**Fix.** A VM that is late on those links no longer counts as saved if it shares its target with one that fits. It then gets the lowest rank, or is aborted.

Dropping every such VM from the plan was not built. The estimate before a pre-copy includes pages that may never be sent twice, and a VM that delays no other loses nothing by trying.

**Cost.** A VM whose remaining pages compress better than its sample can be given up although it would have fitted, as on the local link.

**Test.** `TestVMThatCannotFitItsTargetsLinkLeavesItToOneThatFits`.
