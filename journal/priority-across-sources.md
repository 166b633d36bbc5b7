# A low priority that took the last room from another host's VM

**Found by** a review of placement (a model), from reading. Two hosts get notices a moment apart, and one target has room left. The first host's VM of priority 0 begins
to move there. The second host's VM of priority 100 then finds no room, and is stopped at its deadline.

**Cause.** A ledger preempts only reservations, and a source canceled only its own migrations.

**Fix.** The target decides, because it alone sees the migrations of all sources. A search that finds no room, and no host that can move smaller VMs away, asks
the hosts that are receiving lower priorities. Such a host keeps the memory for the VM, as it does in a relocation, and has the sources cancel. Only a source knows whether
its guest has paused. A VM without a deadline is in no danger, so it still displaces only migrations of its own host.

I first meant to ask each leaving host to run the existing rule. That cannot add up the memory of two sources, and a third source's waiting VM takes the freed room first.
The old rule also canceled migrations to a host that could not run the VM.

**Cost.** A target with the previous release does not know the request, so during an upgrade nothing is canceled there.

**Tests.** `TestMigrationOfAnotherHostYieldsLastCapacityToHigherPriority` and `TestEachHigherPriorityCancelsAMigrationOfItsOwn`.
