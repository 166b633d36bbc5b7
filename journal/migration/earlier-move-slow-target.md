# An earlier move that kept its slow target under a deadline

**Found by** an independent test of the moves (a model). A move to a host with 20 Mbit/s was running when its source got 30 s. It stayed
there, and the VM restarted on an idle host that would have taken it in 3 s.

## Cause

The planner reviewed only the migrations that it had started, on the ground that an operator had chosen the other targets. That also
covered evac's own rebalancing, and no operator prefers a target to the VM.

## Fix

Under a deadline, `adoptMigrations` makes every outgoing migration a managed one, with a lease, a rate and a rank. Canceling them all at the
notice would be simpler, but throws away a move that is nearly done. A drain has no deadline, and still respects the operator's choice.
The same change ends a [priority inversion](earlier-move-priority.md).

**Tests.** `TestEvacuationReplacesSlowTargetOfAnEarlierMove`.
