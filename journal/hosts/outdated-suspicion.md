# A writer removed a healthy replica just after a partition

**Finder.** A developer of the control plane (a model), from failures of `TestStartOnHostThatHasJustReturnedIsNotEvicted`.

**Symptom.** A VM started on a host whose isolation had ended 0.8 s earlier, and its writer removed a healthy replica. That host was cordoned, so the disk stayed at two copies.
The test failed 122 of 951 runs.

**Cause.** A host stays suspect until its next heartbeat. The writer removed a suspect replica as soon as another had confirmed the batch, so answering last was enough.

**Fix.** Suspicion counts only if the request to that replica has failed, or is unanswered at the round's first tick. The test then passed 1,050 of 1,050 runs.
The removal of a disk's second copy already needed a fresh request.

**Test.** `TestWriterKeepsReplicaThatIsSuspectOnlyFromEndedPartition` fails without the fix.

**Cost.** The first batch that is sent to a silent replica which is already suspect waits up to 50 ms for its removal. That includes a takeover's. An answer that takes longer still costs a suspect host its replica.
