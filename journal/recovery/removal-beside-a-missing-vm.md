# The hosts of a missing VM were removed without consent

**Found by** an independent test of the operator's tools (a model), on real processes.

**Symptom.** While `evac status` reported `vm_missing` and advised starting the VM's hosts, `evac host remove` removed all of them with status 0. They could never rejoin.

**Cause.** `validateNoLastCopy` checked only the catalog's entries, and a missing VM has none.

**Fix.** While a VM with a disk is missing and not dismissed, the removal of any host that is down needs `--accept-data-loss`, because that VM's hosts are unknown.
Without an object store nothing shows that a VM is missing, so that case remains.

**Cost.** One more read of the settings for each removal.

**Test.** `TestRemovalOfAHostBesideAMissingVMNeedsConsent`.
