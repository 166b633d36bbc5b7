# A leader that was cut from the writer added unreachable replicas

**Found by** a model, during work on partial partitions. It was not shown on real processes.

**Symptom.** The writer is cut from one zone and from the leader of the disk's group. It removed the replica in that zone, and the leader added one there again. Each addition
stalled the writes until the next removal, for 1.6 s in one run of the test. No write was lost, because none is acknowledged before that removal.

**Cause.** Before an addition, `isCutFromWriter` asks the writer whether it reaches the host. Without an answer it permits the addition.

**Fix.** A leader that suspects the writer sends the question through the other voters. One that suspects the writer too answers at once.

**Rejected.** Adding nothing while the writer is silent would leave the disk of a crashed writer unrepaired until the VM has restarted.

**Cost.** A new request, from cluster version 3. After a writer's crash, an addition takes one more round trip, or up to 1 s while a voter has not noticed the crash or has failed unnoticed.
A disk without a lasting copy does not ask.

**Test.** `TestLeaderThatIsCutFromWriterAddsNoUnreachableReplica`.
