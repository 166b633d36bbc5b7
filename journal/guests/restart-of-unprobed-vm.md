# A rolling restart took down a healthy VM that had just moved

**Found by** an independent test of the clients (a model). One member failed its probe, so `vm restart --max-unavailable 1` waited. Another member
migrated, and 0.3 s later the command restarted it: two of three were down.

## Cause

Restarting a VM that is not ready costs no availability, so the limit did not apply to those. But "not ready" also covered "not known": a guest before the
first probe on its new host, or one whose host missed a call.

## Fix

An instance reports a failed probe as well as a passed one. Above the limit the command restarts only VMs that are known not to serve.
Carrying the last result across a move was rejected, because it is wrong in the other direction, and does not help with a silent host.

**Cost.** The new field needs cluster version 3. Before that, more failing VMs than the limit block the command until their probes restart them.

**Tests.** `TestVMOfUnknownReadinessIsRestartedOnlyWithinTheLimit`, `TestProbeCountsAsFailedOnlyAfterAnAttempt`.
