# A start during a shutdown let the probe kill the guest

**Found by** an independent test of the clients (a model). `vm stop` pressed the power button, the guest ended its service, and `vm start` followed.
Six seconds later the probe killed the guest before it had unmounted, so the start had brought the kill forward instead of canceling it.

## Cause

The start restores the intent to run, which ends the suspension of the probe. A pressed button cannot be released.
[The same mistake](probe-during-shutdown.md) had been fixed for the shutdown before a deadline only.

## Fix

The probe stays suspended until the deadline of the canceled stop. Another host or agent does not know that deadline, and uses a minute from
the start, which the record has at cluster version 3. The hour in which a power-off still boots the VM again would hide a failed service for too long.

**Test.** `TestProbeWaitsForTheShutdownOfACanceledStop`.
