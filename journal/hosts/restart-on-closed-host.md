# A restart ended a guest that could not boot again

**Found by** an independent test of the clients (a model). A VM ran on a cordoned host and fitted on no other. `vm restart` stopped it, and it stayed `pending`.

## Cause

A restart reserved room only if the memory grew or the options changed. Otherwise it counted on the room of its own guest, which a closed host
does not give back, and which a waiting VM can take.

## Fix

Every restart of a running guest reserves first, on its own host or elsewhere, and is refused without a reservation.

**Cost.** One more call per restart.

**Tests.** `TestRestartOnCordonedHostIsRefusedWithoutOtherRoom`, `TestRestartKeepsItsRoomInTheReserve`.
