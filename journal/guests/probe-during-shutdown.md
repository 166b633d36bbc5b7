# A probe that killed a guest in its shutdown

**Found by** an independent test of Linux guests (a model). evac pressed the power button 10 s before a restart. The guest stopped its service first,
and the probe killed it with its file system mounted.

## Cause

Checks were suspended for the intent to stop. A shutdown before a restart leaves the intent at running.

## Fix

The probe is also suspended while the guest has a warning of a restart, or the record expects its shutdown. The other checks stay on, because
a shutdown does not explain a panic or a process that hangs.

**Cost.** A service that fails during a warning is restarted only when that ends, one way or the other.

**Tests.** `TestProbeIsSuspendedWhileGuestMayShutDownForRestart`.
