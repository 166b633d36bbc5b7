# A deleted VM that came back on its first disk

**Found by** an independent test of the operator's tools (a model). A lost VM was restored into its own cluster, written to and deleted. A later restore of that cluster started it on the disk from before the first loss.

**Cause.** The copy has a new ID. Only its spec hid that of the source, which has no tombstone.

**Fix.** A restore from the cluster's own bucket ends by storing `copied/SOURCE` with the copied version. A later one lists that source as `skipped`, unless it has a later checkpoint.
Nothing is deleted, and its ID still restores it. At cluster version 3 the spec of an unfinished copy names its source too, so that a repetition makes no second copy.

A first fix left the marker to the copy's leader. It passed its test and failed the finder's script, which deleted the copy within a second.

A second test (a model) found that the source stayed skipped after its hosts had returned, and while the copy had no checkpoint yet. The collection now removes the marker of a VM that exists.
A copy without a whole checkpoint yields to the source that its spec names.
At version 2 the [ID of its import](../recovery/lost-vm-behind-its-name.md) names it. A checkpoint of that version may be whole although nothing proves it, so such a copy is still reported, and its source is restored as an earlier VM.
The spec of a lost copy also hid a source that had returned and written. Only the marker does that now.

**Cost.** Such a restore waits up to 2 s for the spec of the copy to reach the bucket.

**Tests.** `TestDeletionOfARestoredVMDoesNotListItsSourceAgain`, `TestSourceThatHasReturnedIsRestoredAgain`, `TestSourceThatHasReturnedIsListedBesideItsLostCopy`, `TestRestoreTakesTheSourceOfACopyWithoutACheckpoint`.
At version 2: `TestRestoreTakesTheSourceOfACopyWithoutACheckpointAtVersion2`, `TestCopyWithAnUnprovenCheckpointIsListedBesideItsSourceAtVersion2`.
