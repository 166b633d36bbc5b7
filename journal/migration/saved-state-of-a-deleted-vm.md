# A host kept the saved state of a deleted VM

**Found by** an independent test of suspension (a model). A VM was deleted while the agent of its holder restarted, and that host's drain never ended.

**Cause.** The holder released a state only when a host of the VM's group said that the group was gone. After its restart, a holder without a vote knew no such host, and the catalog names none for a deleted VM.

**Fix.** If the read fails, the holder asks the catalog for the VM's tombstone.

A failed attempt: asking only after `ErrGroupUnknown`. That error needs an answer from some host, so a read without any hint times out instead.

**What remains.** A recovery of the catalog can lose that tombstone.

**Test.** `TestHolderWithoutAVoteReleasesTheStateOfAVMDeletedDuringItsRestart`. Its first version waited for a standby copy of each VM that it suspends, which a full fleet does not always have, and failed once in that setup.
