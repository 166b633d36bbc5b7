# A failed recovery that replaced the stored spec

**Found by** an independent test of the runbook (a model). The only surviving voter had missed an update, and had no replica. `evac recover` reported the lost disk, and a restore into a new cluster
then started the current disk under the earlier spec, without its ingress rules.

**Cause.** The VM's group was rebuilt from the outdated record, and its leader published that. The check for [old directories](../backups/old-directory-deletes-objects.md) passed, because a recovery moves the versions above all stored ones.

**Fix.** The leader of a recovered VM group replaces a stored spec only if the disk's group answers, and has either a checkpoint since its own recovery or a trusted replica. `evac status` reports the wait.

**Rejected.** Waiting for the first checkpoint would delay every spec by a whole upload. At cluster version 2, the upload after an import also waits for the spec.

**Cost.** The spec of a VM that was ever recovered waits while its disk's group is down.

**Test.** `TestRecoveryWithoutAReplicaLeavesTheBackupAlone`.

## Later

A successful recovery still reverted the spec. It now takes the one with the highest revision. See [collect, plan, apply](collect-plan-apply.md).
