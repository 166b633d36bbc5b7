# A discard that a replica could not undo

**Found by** a model, as a limit of the [reversion on a tail holder](tail-holder-with-discarded-write.md). It was shown in the package's cluster tests, not on real processes.

**Symptom.** A disk has one complete replica, a tail holder and a former holder. Only the tail holder stores a discard of 150 MiB, and a takeover drops it. The complete
replica crashes, and the disk stays lost. At the end of a rebuild, a discard of over 12 MiB in flight cost the earlier values of its blocks.

**Cause.** The window of a device counted a discard as one block, whatever its length. A replica restores or copies only a bounded number of values.

**Fix.** A device has no more in flight than every replica can undo (`getChangeRoom`). Its batches change at most 3,072 blocks together, and it splits a longer discard.
While all replicas are complete, one batch may change 8 GiB if no other is in flight. A replica that joins during that batch, or before the device knows it, cannot undo it.

| Rejected, not built | Why |
|---|---|
| Restore any number of extents | The takeover would wait for gigabytes, and remove the holder as stalled. |
| Always use the small limit | Creating a file system or restoring a sparse disk of 100 GB would take 8,000 round trips. |
| Send a batch to a tail holder only after the complete replicas | The removal of a replica and the check for a rollback both need its answer while a complete one is silent. |

**Cost.** While a replica is rebuilding, a discard takes one round trip per 12 MiB, and other writes take turns with its parts. Otherwise, a discard of over 12 MiB waits for the
writes in flight, and later ones wait for it. No format changes.

An independent test (a model) then found that an import sent a hole of 4,000 GiB as one request, which timed out beside a rebuild. It now sends 256 MiB per request.

**Tests.** `TestTailSurvivesTakeoverThatDiscardsLargeDiscards`, `TestImportSplitsLargeHole`, `TestRebuildCopiesValuesThatLargeDiscardInFlightHasReplaced`, `TestQueuedDiscardIsSplitOnlyBesideRebuildingReplica`.

The test of the rebuild failed in 5 of 1,389 runs, each with more than 3,072 values to copy. It waited until the record named the new replica, but the device may learn that later, and then sends the whole discard.
That is the [open case](undo-log-at-end-of-rebuild.md#what-remains) of a replica that joins during a discard. The test now waits for the device, and passed 1,773 of 1,773 runs.
The failure was the system's, so `TestRebuildThatJoinsDuringLargeDiscardCopiesReplacedValues` shows that order in every run, and is marked as expected to fail. Copying the values in several requests was not built.
