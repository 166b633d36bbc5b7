# A recovery took discarded objects for a deleted VM

**Found by** an independent test of recoveries (a model), on real processes.

**Symptom.** An operator dismissed a missing VM and ran `evac cluster retained delete`. One of its hosts returned, and `evac recover` removed its only replica: "had been deleted, and is removed again".

**Cause.** The command stored `DeletionTime` in the head, which was also the evidence of a committed deletion.

**Fix.** The head has `IsDiscarded` beside that time. Only the collection acts on it, and stops once a host has the VM again. A recovery deletes only on `IsDeletionCommitted`, and a later tombstone turns the one into the other.
A head in which version 4 has discarded the objects cannot be told from a deletion.

**Cost.** One field in the head, and one query of the agents in each collection of such a VM.

**Test.** `TestRecoveryKeepsTheReplicaOfAVMWhoseObjectsWereDiscarded`.
