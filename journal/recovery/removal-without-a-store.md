# A host with a VM that a recovery had missed was removed without consent

**Found by** a review of the [earlier fix](removal-beside-a-missing-vm.md) (a model).

**How it showed.** In a simulation without an object store, the catalog was recovered from a host that had missed a VM's creation. `evac host remove` then removed all hosts of that VM.

**Cause.** Only the bucket could report a VM as missing.

**Fix.** A recovery of the catalog that is not compared with a store commits the agents that are down. Removing one of them, or an ID that the cluster does not know, needs `--accept-data-loss`. An agent leaves the list when it runs again.

**Cost.** One setting, one more read per removal, and a consent that is needless if no VM was missed.

**Test.** `TestRemovalOfAHostThatARecoveryHasNotAskedNeedsConsent`.
