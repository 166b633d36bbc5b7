# A low priority that took the link of another source's target

**Found by** a review of the scheduler (a model), from reading. Two hosts get notices, and their only target has room for both VMs but link time for one.
The sources shared that link evenly, or the earlier standby load kept it, and the VM of the higher priority restarted.

**Cause.** A source orders only its own transfers. A lease told the target neither the priority nor the deadline.

**Fix.** It now carries both, with the bytes that the source has planned for this priority and target. The target tells a migration to yield if a higher priority
can be saved, but not beside it. That VM starts again only where a target admits it, so it is aborted once.

| Option | Verdict |
|---|---|
| Always serve the higher priority first | Loses a low priority with an early deadline although both fit |
| Pause the lower priority | Would keep its progress, but neither a sender nor a holder can be paused |
| Count the abort as a failure of the target | Its backoff of up to 16 s would idle the link, and report a shortage |

My first version still lost the VM when both had standby copies. The VM that had yielded kept comparing targets, each comparison was granted a lease, and that lease kept the other load out.

On real agents with a target link of 100 Mbit/s, the higher priority restarted in two of two runs before the fix. After it, both VMs stayed live in three of three.

**Cost.** A VM that yields sends its pages again. The rule counts on 85% of the link, so it can abort a move although both would barely have fitted. It needs cluster version 3.
A move that an operator requests from a host that stays has no lease, and does not yield.

**Tests.** `TestLowerPriorityOfAnotherSourceYieldsTheTargetsLink`, `TestVMThatHasYieldedALinkMovesAfterwards` and `TestNoMigrationYieldsALinkThatHasTimeForAll`.
