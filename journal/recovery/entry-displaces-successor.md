# The recovered entry of a deleted VM displaced its successor

**Found by** an independent test of recoveries (a model), on real processes.

**Symptom.** A catalog replica misses the deletion of a VM and the creation of another with its name. The catalog is recovered from that replica, and the other hosts return.
The live VM was stopped, renamed and given another address.

**Cause.** A returning VM yields to any entry with its name, even one that [outlasts its groups](entry-outlasts-its-groups.md).

**Fix.** If that entry is unconfirmed, the VM first asks its voters, and removes it if one has the tombstone of its group. If none of them answers, the VM still yields.

**Cost.** One query per VM after a recovery, and up to 3 s before a conflict.

**Still open.** `address-of-a-recovered-entry`: a VM that shares only the address loses it, because no query finds an entry by its address. No fix was attempted.

**Tests.** `TestRecoveredEntryOfDeletedVMDoesNotDisplaceItsSuccessor`. `TestRecoveredEntryOfDeletedVMTakesNoAddressFromAnotherName` is marked as expected to fail.

## Later

`address-of-a-recovered-entry` is closed: an unconfirmed name or address yields to a VM whose group has a majority. See [collect, plan, apply](collect-plan-apply.md).
