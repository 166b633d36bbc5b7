# A leader that is cut from the writer adds unreachable replicas

**Found by** a model, during work on partial partitions. It is open, and was not shown on real processes.

**Symptom.** The writer is cut from one zone and from the leader of the disk's group. It removes the replica in that zone, and the leader adds one there again. Each addition
stalls the writes until the next removal, for 1.6 s in one run of the test. No write is lost, because none is acknowledged before that removal.

**Cause.** Before an addition, `isCutFromWriter` asks the writer whether it reaches the host. Without an answer it permits the addition. Only the backoff of each host, from 2 s to a
minute, limits the repetitions.

| Option, not built | Why |
|---|---|
| Add nothing while the writer is silent | The disk of a crashed writer would not be repaired until the VM has restarted. |
| Relay the question through the other voters | It is the likely fix. It needs a new request, and a wait in every repair after a crash. There was no time to test that. |

**Test.** `TestLeaderThatIsCutFromWriterAddsNoUnreachableReplica` is marked as expected to fail.
