# Standby copies and plans counted on hosts that could not run the guest

**Found by** an independent test of the clients (a model), in a fleet where two of five hosts had QEMU. A Linux guest's standby copy went to a host without it.
`evac host plan` showed 6.6 s of slack and exited with 0, and under that notice the VM needed a full copy and lost its memory. With QEMU on one host only, the plan missed no capacity.

## Cause

Only the placement search read a host's unusable drivers and its platform.

## Fix

One rule, `Load.CanRun`, now also serves the choice of a holder, the judgment whether a holder can be the target, and the plan.
The owner asks a holder for its load at the choice and every 30 s. New fields in the offer and the renewal would have saved those calls, but only from cluster version 3 on.

**Cost.** One more call per sampled host and choice, and one per standby replica every 30 s.

**Test.** `TestStandbyCopyAndPlanCountOnlyHostsWithTheDriver`.
