# A move from a staying host onto a revoked one

**Found by** an independent test of the moves (a model). One second into a move of 21 s, its target got a notice of 30 s. The move went on,
committed there, and the VM missed that deadline, although its source was healthy.

## Cause

Only the planner looked at the notices of targets, and a host plans only while it leaves.

## Fix

A host that stays cancels each move whose target begins to leave, unless it has reached its cutover.

The first attempt woke the planner at every notice in the cluster. On a staying host the planner also resets the heartbeat's migration flag,
which broke two simulation tests of the reconciler. `watchTargets` therefore does nothing but cancel.

**Cost.** Such an `evac vm migrate` fails, also if both moves would have fitted. Staying is never worse for the VM.

**Tests.** `TestMoveFromStayingHostEndsWhenItsTargetGetsANotice`.
