# A confirmation that outlived a rollback

**Found by** the model of the replica set (`VERIFY_DURING_ROUND`), in a [review](replica-trust-review.md) by a model. A holder confirmed a batch and restarted without it
before any other had it. The leader verified it, the writer acknowledged the batch, and the verified holder had the old value.

**Cause.** The leader's comparison did not fence the writer.

**Fix.** Before it verifies a restarted replica, the leader commits a new set version and seals the replicas at it. The writer counts confirmations only under
one version. A batch therefore either shows in the comparison, or is sent to the restarted replica again. Bounding the duration of a round instead was rejected,
because it depends on how fast a host can restart.

**Cost.** One Raft commit per disk when a holder restarts, unless a write verifies it first. Each change of the record repeats up to four batches in flight.

**Tests.** `TestReplicaThatIsRolledBackDuringWriteServesNoOldValue`. `requireInitialReplicaSet` took the set version as proof that no replica had left or joined, and now checks that directly.
