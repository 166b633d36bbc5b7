# A revoked host was released late when four hosts stayed

**Found by** an independent test (a model): the release came 5 s before the deadline, although docs/consensus.md promises it once three voters stay.

**Cause.** A voter that may return is kept beside an even number of running ones, because it does not raise the quorum. That rule also kept a revoked host as the fifth.

**Fix.** A leaving host is kept only as the third voter.

**Cost.** Such a group has four voters during the notice, as it has after the deadline.

**Test.** `TestRevokedHostIsReleasedEarlyWhenFourHostsStay`.
