# A restart applied resources that fit nowhere, and the VM stayed down

## How it showed

A code review had inferred it, and an independent test of the known limits (a model) showed it: a guest with a pending 4 GiB on hosts of
512 MiB crashed and stayed `pending`. A test of the operator's tools (a model) needed no fault: one rolling restart with a batch of five
shut down five VMs, of which three fit.

## Cause

The end of a guest replaced the spec by the pending one and forgot the former. `RestartVM` checked for room with a reservation that it
canceled at once, so every member of a batch counted on the same memory.

## Fix

- `RestartVM` reserves under the VM's own ID and renews that until the boot. The placement prefers a host that has the VM's reservation.
- The record keeps `FormerSpec` until the next boot. If the placement finds no room, `DeferResources` restores the former memory and options, and makes the change pending again.
- The ledger listed a reservation at its full size although it had counted only the part beyond the replaced guest. Its owner could then acquire more than the host has, also in `ReplaceVM`. It now lists what it counts.

## Test

`TestCrashedGuestKeepsItsResourcesIfThePendingOnesFitNowhere` and `TestConcurrentRestartsDoNotCountOnTheSameRoom` in the simulation;
`TestReplacementAcquiresNoMemoryThatItsPredecessorStillHolds` in placement.

## Cost

The fallback needs cluster version 3. It does not cover a host that dies during the shutdown of a restart.

## Rejected

Holding the reservation under a second ID, as the check did, would hide the room from the VM's own placement.
