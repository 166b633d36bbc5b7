# A recovery booted a VM on a truncated disk

**Found by** an independent test of the runbook (a model), on real processes.

**Symptom.** A voter was off while a disk grew from 16 to 32 MiB. `evac recover` continued from that voter, adopted the current replica, and the guest saw only its first 16 MiB.

**Cause.** The size came from the VM's outdated record.

**Fix.** The recovery of a VM's group asks every agent for the size of its replica, and raises the spec before the new generation can start the VM. The attachment then raises the disk's record.

**Cost.** One more request to every agent per recovered VM. It needs cluster version 3 if a voter has survived: a first version reused a field of the command, which changed the effect of recorded commands of version 2.

**Tests.** `TestRecoveryKeepsGrowthThatItsSurvivorHasMissed`, `TestRecoveryRaisesDiskSize`.

## What remains

The same test showed that the survivor can also miss an unfinished import. The VM then boots on a part of the image. A replica does not store whether its last writer was an import.
Leaving every VM stopped whose replica has an epoch that the survivor lacks would also stop those that have only moved or restarted, so that was not built.

One attempt stored in the lineage whether an import was the last writer, and left the VM stopped if the survivor had missed that epoch. The case passed 3 of 3 runs, but a start, an export and a
checkpoint still took the disk for whole, because the flag does not tell whether the import had finished. It needs two stored fields, had no independent test, and was not kept.
An exact check would clear the flag at the end of an import, and test it at each attachment.

`TestRecoveryKeepsUnfinishedImportThatItsSurvivorHasMissed` is marked as expected to fail.

## Later

`import-unknown-to-the-survivor` is closed by the exact check that this entry describes. See [collect, plan, apply](collect-plan-apply.md).
