# An earlier move that outranked a higher priority

**Found by** an independent test of the moves (a model). A large VM of priority 0 was moving when its host got 20 s. It kept the link
although it could not finish, and a VM of priority 10 that needed 11 s was lost with it.

## Cause

A migration that the planner had not started kept rank 0, before all planned ones. The rule that aborts a hopeless move needs a VM that
is waiting, and the other one had started, without getting any link time.

## Fix

The planner [adopts such migrations](earlier-move-slow-target.md) under a deadline, so they get the rank of their position in the plan.
The abort rule is unchanged: a move at the last rank takes only what the others leave.

**Tests.** `TestEarlierMoveYieldsToHigherPriorityUnderADeadline`.
