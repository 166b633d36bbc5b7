# A removal on the confirmation of a crashed host

**Found by** a review of the simulation, and shown on the real programs by an independent test (a model). The only complete replica left in the set was dead,
and the VM lost its memory.

**Cause.** A host counts as alive for 1.5 s after its last heartbeat. The writer probed only the hosts that it was about to remove.

**Fix.** After that probe, the last complete replica must answer a fresh request too. A crash after the answer remains possible, and a merge covers it.

**Cost.** One round trip before the removal of a second-last complete replica.

**Tests.** `TestCrashedHolderJustifiesNoRemovalOfSecondCopy`.
