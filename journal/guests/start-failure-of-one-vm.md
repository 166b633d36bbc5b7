# One VM that no target could start blocked the others

**Found by** an independent test of the clients (a model). A host under notice had a Linux guest whose kernel file the other hosts lacked, and 16 other VMs.
15 of those got `capacity_needed` and false warnings, the link idled, and in one run 5 lost their memory beside two idle hosts.

## Cause

After any failed migration the source avoided that target for all its VMs, and dropped their reservations. The failing VM had the highest priority, so it went first again after every backoff.

## Fix

A target says when the failure is its start of that guest. The source then avoids it for that VM only, with the same backoff. A target whose driver is really broken
still loses all VMs soon: after two different ones it reports the driver as unusable. Other failures, such as silence, still count for all VMs at once.
A standby holder that has failed to start the VM [twice](../migration/holder-after-a-failed-start.md) no longer gets its reservation ahead of the search.

**Test.** `TestVMThatNoTargetStartsDelaysNoOtherVM`.
