# A probe got its start timeout twice

**Found by** an independent test of the clients (a model). A service that had passed its probe ended, and within the failure timeout the VM moved or
its agent restarted. The VM then stayed `running` without its service for up to 5 minutes.

## Cause

Every instance began as if its probe had never passed. [The earlier fix](probe-start-timeout-in-a-move.md) told the target only whether to count the
start timeout from the boot, and told an adopting agent nothing.

## Fix

An instance keeps a hash of the probe that has passed. It goes to the target of a move, and into the words that the keeper holds for the next agent.
A flag would not do, because the probe can change during the move or while no agent runs, and the new one is owed its start timeout.
Both need cluster version 3.

**Test.** `TestProbeThatHasPassedGetsNoSecondStartTimeout`.
