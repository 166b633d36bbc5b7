# Calls without an end: a frozen copy host, a frozen recipient and a released holder

A frozen agent's kernel answers TCP keepalives, so a call to it ends only by its context. Work whose length depends on a disk or a memory has no fitting timeout, and three such calls had none, or one of minutes.

| Found by | How it showed | Cause | Fix | Test, which fails without the fix |
|---|---|---|---|---|
| An independent test of the fleet (a model) | A VM stayed stopped while the host that copied its image was frozen. An undo waited behind it, and the status had no problem. | The copy and the verification of a snapshot had no deadline. Restores and imports made the same calls. | They end when the host has failed, and the next attempt avoids it. A rollout's step is also cancelled when its phase ends. | `TestRolloutContinuesBesideAFrozenCopyHost` |
| A review of the code (a model) | Not seen on real processes | The move of a saved state to a recipient that freezes had a timeout of 10 minutes, so the memory ended with the revoked holder. | The upload ends when the recipient has failed, and is repeated with another. | `TestSavedStateMovesPastAFrozenRecipient` |
| An independent test of moves (a model) | A VM stayed suspended for its whole failover timeout, although its state was intact. | The load followed the holder of its assignment, which had passed the state on and was turned off. | The load ends when the record names another copy. That counts as no failure, and the next epoch loads from the new holder. | `TestResumptionFollowsASavedStateThatMoves` |

The general rule is `liveness.Monitor.CancelOnFailure`. The epoch of the next import fences a copy host that wakes up. No test covers the cancellation of a step by an undo on its own.

**Rejected.** Continuing the load from the new holder would keep the installed blocks. But an answer "lost" from the former holder could then discard the new copy, and a leaving holder serves the load only after the move, so little is installed.

**Cost.** A copy starts again from its beginning if its host misses heartbeats for 4 s. Each call watches its host, which costs two datagrams per second.
