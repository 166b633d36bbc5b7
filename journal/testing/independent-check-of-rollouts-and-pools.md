# The independent check of rollouts, host pools and relays

## Problem

Rollouts overwrite disks, pools terminate hosts, and relays replace the rules for partial partitions. A model that wrote none of that read it, aimed faults at it on
real clusters, and reviewed the tests that changed with it. [Verification](../../docs/verification.md) has the verdicts.

## Bugs

| Bug | Found by | Fix |
|---|---|---|
| `--prune` deleted a VM that was relabelled during its drain | Reading | 2669654e |
| A new label left a member beyond `count` on the old image, with exit status 0 | Reading | 2669654e |
| With 511 snapshots a rollback could not take its own, and the VM stayed down | Reading | dc0ccbfe |
| An undo did not cancel the VMs that a running `evac apply` began, and 3 of 3 were down | An aimed undo | dc0ccbfe cancels them. The excess remains, and is documented. |
| `ListEvents` put a host's termination before its notice | The record | dc0ccbfe |
| A change of a pool's region would leak its instances | Reading only | dc0ccbfe |
| Repeating an interrupted `evac apply` with `max_surge` panicked | An aimed kill | 3891f302 |

The last one read `surgeVMs[index]` and called `slices.Delete` in one assignment, and Go made the call first. Reading had passed over that line.
No fault inside a phase of a rollout lost a write.

## Wrong guesses

- A retired host does not take a last copy after a restart of its agent: its release is stored.
- The former image can be deleted after a rollout. The undo still had every block 100 s later.
- `evac host uncordon` exits with 0 for a retired host, but says that the host is still not ready.
- The checker twice waited in vain for a status without problems. After a flapping cut, `peer_unreachable` lasts for minutes by design. The other was `join_token_expired`, after a late boot.

## Changed tests

| Test | Verdict |
|---|---|
| `TestLossOfAllHoldersIsReported` | It requires `disk_unreachable` within the former 10 s, and `disk_lost` as before only later. That follows the changed promise. |
| Those that call `DisableRelays` | As strict. They no longer run the default, which the records did. |
| Ten that cut a link and kept their relays | A relay can now hide the fault that they are about. All ten passed once with relays disabled. |
| Those of the predictor and of shared links in 0d46eaf7 | As strict or stricter |
| `TestMigrationThatWaitsLongForTheTargetsLinkIsNotAborted` in 12e8e1ee | **Weaker:** with a standby copy it accepted a restart. It is [strict again](../migration/link-grants.md#a-standby-load-on-a-shared-link). |
| `TestStartRightAfterARecoveryDoesNotReportALostDisk` | As strict: it fails without the fix of fca865a4. |
| `TestOldMajorityWithGatewayIsFencedWhenPartitionEnds`, `TestRecoveryThatFailsAfterAdoptionNamesAdoptedHost` | As strict, by reading |
| The simulated operator in c0eef3f0 | The checks of data are unchanged. A recovery that wrongly reports a lost manifest would now pass, because the operator does not compare that with the injected faults. |
