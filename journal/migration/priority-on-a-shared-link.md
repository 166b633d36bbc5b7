# A low priority that took the link of another source's target

**Found by** a review of the scheduler (a model), from reading. Two hosts get notices, and their only target has room for both VMs but link time for one.
The sources shared that link evenly, or the earlier standby load kept it, and the VM of the higher priority restarted.

**Cause.** A source orders only its own transfers. A lease told the target neither the priority nor the deadline.

**Fix.** It now carries both, with the sizes of the VMs that the source has planned for this priority and target. The target predicts their arrival with and without a migration of a lower priority,
and tells it to yield if that saves one more. That VM starts again only where a target admits it, so it is aborted once.

| Option | Verdict |
|---|---|
| Always serve the higher priority first | Loses a low priority with an early deadline although both fit |
| Pause the lower priority | Would keep its progress, but neither a sender nor a holder can be paused |
| Count the abort as a failure of the target | Its backoff of up to 16 s would idle the link, and report a shortage |

My first version still lost the VM when both had standby copies. The VM that had yielded kept comparing targets, each comparison was granted a lease, and that lease kept the other load out.

An independent test of that fix (a model) found three regressions, in each of which a VM yielded for nothing and lost its memory. The rule had asked whether one VM fits alone, and whether all fit together.
But slow sources may not fill the link, two VMs of equal priority may both miss anyway, and a plan may include a VM that the target can never take. Comparing two predictions covers all three.

On real agents with a target link of 100 Mbit/s, the higher priority restarted in two of two runs before the fix. After it, both VMs stayed live in three of three.

**Cost.** A VM that yields sends its pages again. The rule has a margin of up to 15%, so it can abort a move although both would barely have fitted. It needs cluster version 3.

**Tests.** `TestMigrationYieldsOnlyIfThatSavesAHigherPriority`, `TestLowerPriorityOfAnotherSourceYieldsTheTargetsLink`, `TestVMThatHasYieldedALinkMovesAfterwards` and `TestNoMigrationYieldsALinkThatHasTimeForAll`.

## A priority that had no lease yet

An independent test of client histories (a model) put a VM of priority 5 behind eight of priority 9. It restarted, and another source's VM of priority 1 moved live. A claim listed only its own priority,
and at most four transfers run, so the target learned of priority 5 too late. Each claim now carries the source's whole plan for that target. `TestPriorityThatWaitsBehindOtherVMsClaimsTheTargetsLink` shows it.

## Moves without a deadline

The same test lost a revoked VM beside `evac vm migrate` from a host that stays. Only a leaving host took leases, so the target could not tell that move to yield. Requested moves, rebalancing and
the repair of anti-affinity now claim the link as a drain does, and are aborted if that saves a VM. A move that makes room for a displaced VM does not yield, because that VM waits for it and would request it again.
`TestRequestedMoveYieldsTheTargetsLinkOnlyIfADeadlineNeedsIt` shows it.

## Earlier deadlines

Nothing yielded to an equal or lower priority with an earlier deadline. The same independent test lost two of nine VMs that way, before and after the fix above.

A claim now also says what its source would have to send again. A migration yields to any priority if, after that VM's deadline, its own link and the target's have three times the time
for every VM to start over from nothing. It waits no longer than that holds. A standby load that the target has refused still loses up to a second before it asks again. `TestLaterDeadlineOfAnotherSourceYieldsTheTargetsLink` shows it.

My first version let that migration start again as soon as the prediction allowed. The earlier VM still restarted in 2 of 24 runs with standby copies, because a load has several streams and takes more than an even share.
A migration that has not started and has that much time therefore waits until the other VM needs only a third of its predicted share.

An independent test of this fix (a model) found a regression: the abort freed the VM's memory on the target, a pending VM of a lower priority took it within 0.2 s, and the VM that had yielded was stopped at its deadline.
I had wrongly assumed that its source would reserve again first. The target now turns that memory into a reservation of 2 s. `TestVMThatYieldsToAnEarlierDeadlineKeepsItsRoom` shows it.

## Replaced

With less than that margin nothing yielded to an equal or lower priority. A target now [grants its link in order](link-grants.md), which pauses a transfer and needs no abort.
