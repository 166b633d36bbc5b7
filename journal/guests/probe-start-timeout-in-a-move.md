# A move that ended a probe's start timeout

**Found by** an independent test of Linux guests (a model). A probe was added for a service that would listen 25 s later, with a start timeout of 60 s.
The VM moved, and was killed 6 s afterwards.

## Cause

The target counted the start timeout from the boot, because nothing told it that the probe had changed and not passed since.

## Fix

The request that prepares the target says so, from cluster version 3 on, and the target then grants the whole timeout again. So does an adopting agent.
Storing the time of the change in the record would not say whether the probe has passed.

**Cost.** A probe that never passes is found later, by up to its start timeout per move.

**Tests.** `TestChangedProbeKeepsItsStartTimeoutAcrossMigration`.
