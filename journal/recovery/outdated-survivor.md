# A recovery served an outdated replica and deleted the current one

**Found by** an independent test of the runbook (a model), on real processes.

**Symptom.** A holder was powered off and replaced. All other hosts were lost later, but the `disks` volume of one was attached to a new host. `evac recover` exited with 0, the guest
read the data of the old holder, and the volume's replica was deleted as redundant.

**Cause.** The disk's group continued from the old holder, whose record still named it as complete. `ForceRecoverDisk` asked other agents only if no recorded replica was current.

**Fix.** The recovery asks every agent first, and gives their progress to the new generation before that answers a request (`blockstore/outdated_survivor.go`). The old replica is then
behind `Record.Acknowledged`, so no device attaches to it, and the later copy is adopted. `ForceRecoverDisk` also looks for a later copy before it trusts a recorded one. That
covers cluster version 2, and a rolled-back holder in a group that needs no recovery.

An adopted copy is now verified before its addition. Beside a member that answered, it counted as predating that addition.

The first version also preferred the copy of an abandoned recovery if that had higher epochs, as another independent test (a model) showed. Copies whose lineages fork
now prove nothing about each other, so the recorded one prevails (`TestRecoveryPrefersRecordedReplicaToAbandonedRecovery`).

**Cost.** One more request to every agent per recovered disk, and one operation from cluster version 3. If only an unfinished rebuild knows of later acknowledged writes, the disk stays
lost, as it does without a recovery of its group. At version 2, two outdated holders confirm each other, and the VM can start before the comparison.

**Tests.** `TestRecoveryFromOutdatedRecordTakesLaterCopy`, `TestRecoveryFromOutdatedRecordTakesCopyThatItNamesAsIncomplete`, `TestOperatorPrefersQuarantinedCopyToRolledBackMember`.

## Later

This fix asked whichever agents answered. A silent one now blocks the recovery, and a copy with writes that were not kept is never deleted without an operator. See [collect, plan, apply](collect-plan-apply.md).
