# A revoked host is released late when four hosts stay

**Found by** an independent test (a model): the release came 5 s before the deadline, although docs/consensus.md said that three staying voters suffice.

**Cause.** A voter that may return is kept beside an even number of running ones, because it does not raise the quorum. That keeps a revoked host as the fifth.

**Tried.** Keeping a leaving host only as the third voter released it at once. It also left the group unable to survive two crashes, or a restart beside one, during the
notice, and `TestHostEventsAreComplete` expects the vote to stay. The change was undone, and the document now describes the behaviour.
