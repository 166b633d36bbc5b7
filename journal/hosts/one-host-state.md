# One host state in place of flags that every package combined

## Problem

A host's notices, drains, cordons and health reached a caller as five gossip flags, two heartbeat fields and three flags in load replies.
Fifteen packages combined them, each in its own way. Heartbeats overrode gossip in the block store and the reconciler, either source counted in the
release check, the evacuator excepted an advisory drain, and placement edited a copy of the flag before it called its own predicate.
No caller could ask how long a host will last, which the placement of last copies needs.

## Options

| Option | Verdict |
|---|---|
| One enum from active to revoked | Rejected on paper. A cordon and an advisory drain are independent: a host with both takes no VM, and one with only the drain still takes a VM that has no other host. |
| A departure enum, a reachability enum, and private flags behind predicates | Built. |
| A `Released` departure, carried by gossip | Written and removed. Its one user needed to delay a release by a call, not to read it seconds late. It needed to tell a notice from the drain timeout of an exiting agent, which became `Exiting`. |
| The merged view in the placer too | Not built. The placer asks each candidate anyway, and that reply is newer than a heartbeat. A slow agent sees healthy hosts as failed, and would refuse creations for lack of capacity. |
| Enforcement by unexported fields | Impossible, because the flags are encoded. A test in `test/layers` type-checks all packages instead. It found one reader that a search by name had missed. |

## The table

`TestPredicatesMatchFlagFormulas` has the earlier formulas and compares them with the predicates for all 2,880 combinations of gossip and heartbeats.
The formulas that read only gossip agree with `FromGossip` everywhere. These callers changed on purpose:

| Caller | Before | Now |
|---|---|---|
| Release check, relay of events, choice of a checkpoint's uploader | Leaving if either source says so | The heartbeat decides, so an ended drain counts at once |
| Evacuator, publication of summaries, shutdown check | A host without a heartbeat is not leaving | Gossip decides until the first heartbeat |
| Renewal of a reservation, forecast of late VMs | A cordoned host with an advisory drain counts as a target | It does not, as in placement |
| Listing of a dead host | An advisory drain counted as an announced end | It is an unexpected silence, as for a host that gossip still lists |

Five of the 13 keys that ranked voters were one set of objections, and are now `voterConcessions`. The whole simulation package passed unchanged.
