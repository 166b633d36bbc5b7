# A VM that had never run could not be recovered

**Found by** an independent test of the operator's procedures (a model). After the loss of all voters of a VM that was created stopped,
`evac recover` found no copy of its disk, although all three volumes were attached.

**Cause.** The reconstruction of a disk's record accepted only replicas with a batch. That protects a written disk from an empty replica, but a new disk has no other kind.

**Fix.** If the VM's record shows no boot and no import, and no host has a written copy, a replica in its initial state is accepted. One such replica is
still required: the catalog's copy of the record may be outdated, so it alone is no evidence that the disk is empty.

**Cost.** None.

**Test.** `TestVMThatNeverRanIsRecoveredFromUnwrittenReplicas`.
