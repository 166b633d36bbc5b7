# Limits of requests, forecasts and events that remain

A review of the journal (by a model) listed these. The limits of old data directories are with the [disk faults](../disks/remaining-disk-limits.md).

## Open bugs

| Test | Why it remains |
|---|---|
| Those that end in `at-version-2` | Their fixes store or send a field that the previous release rejects, and a cluster must stay able to return to it for an hour. |

## No promise is broken

| Case | Why |
|---|---|
| `host plan` is too low after a link collapses | It is a projection of measured rates, as the guarantees say. An idle link shows its rate only under load, and the command promises to change nothing. |
| A backed replica that a forced recovery adopts counts as full | That is [fixed](../recovery/adopted-backed-replica.md), except after a crash between two commits of the recovery. The error then ends with the fetch. |
| Host events and those of deleted VMs are lost with a shard's last replica | That takes all five voters. The guarantees promise the events of existing VMs only, and `catalog_recovered` marks the gap. |
| A post-copy that fails has no `migrated` event | That event says that the guest kept its memory. The VM gets `evicted` and `restarted`. |
| An interrupted recovery has no `recovered` event | A VM group with a survivor is rebuilt in the same commit as the event. If it had none, the event can be missing, but the restart has its own with the cause `recovery`. If only the other groups were rebuilt, the recovery has not restarted the VM yet. The operator has accepted the loss in each case. |

## Leads that did not reproduce

| Lead | Result |
|---|---|
| The export of a VM that had never run timed out after a recovery | In 24 simulated cases, with one to three replicas lost, every export after a successful recovery returned the disk; `TestNeverStartedVMCanBeExportedAfterItsRecovery` keeps three. The recovery fails with its reason if every replica is gone and an earlier export has attached the disk, or if every voter is gone too. |
| `degraded_disks` is empty with two of three hosts | It no longer is: `TestDiskIsDegradedWithTwoOfThreeHosts`. |
