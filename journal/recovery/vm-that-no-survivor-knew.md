# A recovery that did not name a missing VM

**Found by** an independent test of the runbooks (a model). The only survivor had been off since before a VM was created. `evac recover` exited with 0, although the VM was gone and the bucket had its backup.

**Cause.** A recovery asked only the running agents, and warned only if a shard had no replica at all. An outdated replica knows as little.

**Fix.** A run that has rebuilt a shard compares the catalog with the specs in the object store. It fails for those that are neither listed nor deleted, and if the store does not answer within 15 s.

**What remains.** Without an object store no survivor can name such a VM. `evac status` does not report it either, and a repeated `evac recover` succeeds.

**Test.** `TestRecoveryNamesAVMThatOnlyTheObjectStoreHas`.

## Later

The finding is now stored, shows in `evac status`, and fails each repetition until the VM is restored or dismissed. See [collect, plan, apply](collect-plan-apply.md).
