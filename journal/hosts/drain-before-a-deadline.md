# A drain that took the room of a VM under notice

**Found by** an independent test of priorities (a model). A drained host's VM of priority 1 took the reservation of a revoked host's VM of priority 0. That VM was stopped at its deadline, although both could have kept running.

**Cause.** Every VM that had to leave claimed memory with its priority, whether or not it had a deadline.

**Fix.** Without a deadline a VM claims memory below every priority, so its reservation and its pre-copy yield. The VMs of one drain still search in the order of their priorities.

**Tests.** `TestDrainTakesNoReservationOfAVMUnderADeadline` and `TestDrainYieldsItsMigrationToAnyVMUnderADeadline`.
