# A deleted VM that came back on its first disk

**Found by** an independent test of the operator's tools (a model). A lost VM was restored into its own cluster, written to and deleted. A later restore of that cluster started it on the disk from before the first loss.

**Cause.** The copy has a new ID. Only its spec hid that of the source, which has no tombstone.

**Fix.** The copy's spec names its source. Once the copy has a checkpoint, its leader also stores `copied/SOURCE` with the copied version. A restore lists such a source as `skipped`, unless it has a later checkpoint.
Nothing is deleted, and its ID still restores it.

**Cost.** One listing per restored VM and leader. A copy that was made at cluster version 2 names no source, which is then [reported](lost-vm-behind-its-name.md) beside it, and restored after its deletion.

**Test.** `TestDeletionOfARestoredVMDoesNotListItsSourceAgain`.
