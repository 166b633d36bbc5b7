# A low priority that took the last room from another host's VM

**Found by** a review of placement (a model), from reading. Two hosts get notices a moment apart, and one target has room left. The first host's VM of priority 0 begins
to move there. The second host's VM of priority 100 then finds no room, and is stopped at its deadline.

**Cause.** A ledger preempts only reservations, and a source canceled only its own migrations.

**Fix.** The target decides, because it alone sees the migrations of all sources. A search that finds no room, and no host that can move smaller VMs away, asks
the hosts that are receiving VMs which priority would have to yield. The host with the lowest keeps the memory for the VM, as it does in a relocation, and has the sources cancel. Only a source knows whether
its guest has paused.

I first meant to ask each leaving host to run the existing rule. That cannot add up the memory of two sources, and a third source's waiting VM takes the freed room first.
The old rule also canceled migrations to a host that could not run the VM.

An independent test of the first version (a model) found two mistakes. It asked the host with the most free memory first, and so canceled priority 5 where 0 would have done.
And it trusted the target's record, which misses a priority that rises during the move. The source now checks, and the target reads the records again while VMs ask for room. Reading only after a refusal missed a priority that fell.
The first request can still be refused, so a reported shortage ends as soon as a host makes room; otherwise the guest was warned of a restart.

**Cost.** A target with the previous release does not know the request, so during an upgrade nothing is canceled there.

**Tests.** `TestMigrationOfAnotherHostYieldsLastCapacityToHigherPriority`, `TestEachHigherPriorityCancelsAMigrationOfItsOwn`,
`TestPreemptionCancelsTheLowestPriorityOfAllTargets`, `TestPriorityThatFellDuringAMoveIsPreempted` and `TestPriorityThatRoseDuringAMoveIsNotPreempted`.
