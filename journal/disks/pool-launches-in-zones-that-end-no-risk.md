# A pool launched hosts that ended no risk, up to its limits

**Found by** an independent test of the fixes (a model). It is a regression of [admission by free space](admission-by-free-space.md).

A pool of nine hosts lost one in a zone without capacity. Within 15 s it had 9 + 8 + 2 hosts, and every disk was still `disk_at_risk`.

## Cause

The planner simulated new hosts in the zones with the fewest, but returned only their number, which became part of the deficit. Any offering can fill a deficit, so the launches went to other zones, the risk stayed, and the next plan asked again.
The lasting deficit also stopped the replacement of recommended hosts. Pending hosts got assumed zones, so a second pool launched for the same risk.

## Fix

Hosts for a risk are no longer part of the deficit. A step after the replacements simulates only the offerings that it is about to launch from, with their zones and sizes, beside the pending hosts of all pools in their real zones.
It drops the zones whose hosts change nothing, and launches each host in its zone, with the reason `disk_risk`. Retries, the fallback to on-demand and the shortage are those of a deficit.

The first version drained such an on-demand host after `return_to_spot_after` although its zone still had no spot capacity. That drain now waits for the replacement.

## Cost

A risk no longer ends a running drain, and its fallback waits for `fallback_after`. If a risk needs hosts in two zones and one has no capacity, the pool still launches those of the other once.

**Tests.** `TestPoolLaunchesOnlyHostsThatReduceDiskRisk`, `TestOnDemandHostThatEndsDiskRiskIsReplacedBeforeItsDrain` and `test/bugs/fixed/pool-launches-in-zones-that-end-no-risk.sh`.
