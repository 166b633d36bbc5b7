# Discards of intact replicas

**Found by** an independent test of the disks (a model), and by simulation seed 9014391. The replica set shrank to one copy, and one crash lost the disk.
`DiscardReplicas` skips the count of copies, and was proposed for replicas that lacked no acknowledged write.

| Trigger | Cause | Fix |
|---|---|---|
| One answer to a survey is 0.7 s late | It proved batches that were written after the other replica had answered. | The survey asks that replica again. |
| A read-only holder restarts | It lacked a batch in flight, and could not store it. | A lagging replica leaves by `RemoveReplicas`, beside two others. A batch that fits its chain verifies it. |
| A holder restarts twice | The timeout of the first lag was still running. | It starts again. |
| A takeover misses the replica that is ahead | That one rejected the head, was rebuilt and promoted, and rejected the first batch. | The attachment takes the later head. A replica that is ahead is not promoted during an attachment, and leaves like a silent one. |

The first attempt at the last case only delayed the promotion. It kept two copies, but the VM waited for as long as one volume was full.
Never discarding a replica that is ahead would block a cluster of two hosts for good. It is therefore discarded if its host can join again, and nothing
is acknowledged until a second replica has joined.

**Cost.** One more request in a survey that races with writes, and one before each discard by a writer. A VM whose only other host is under notice and
has discarded batches waits for a third host.

**Tests.** `TestSurveyAsksAgainBeforeItCallsReplicaOutdated`, `TestLaggingReadOnlyReplicaStaysSecondCopy`, `TestRestartedReadOnlyReplicaIsVerifiedByBatch`,
`TestLagTimeoutStartsAgainAfterWriterHasAdvancedReplica`, `TestTakeoverKeepsReplicaThatIsAheadOfItsFirstHead`, `TestWriterDoesNotDiscardIntactSecondCopy`,
`TestReplicaAheadOfItsSourceIsNotPromotedDuringAttachment`.
