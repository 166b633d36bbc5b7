# A repeated restore started the latest disk under an outdated spec

**Found by** an independent test of restores (a model), on real processes.

**Symptom.** A first restore ran beside the old cluster, which then changed the VM's memory and ingress rules. The repetition copied the latest disk, started it under the first spec, and exited with 0.

**Cause.** `createVM` compared no spec once the VM had a checkpoint of its source.

**Fix.** `refreshSpec` updates a VM that was never started, before its disk. A started VM whose spec differs, or whose checkpoint the source has since overtaken, fails the command. So does another image, which no update can change.
Storing the source's revision in the record would tell the operator's own changes from the source's. It was rejected, because status 0 would then no longer mean that the VM equals the bucket's.

**Cost.** A repetition reverts the operator's changes to a VM that was never started, and reports those to a started one. That was [a bug](restore-that-reverted-settings.md), and is fixed.

**Tests.** `TestRepeatedClusterRestoreTakesTheLatestSpec`, `TestRepeatedClusterRestoreReportsAStartedVMThatItsSourceHasOvertaken`.
