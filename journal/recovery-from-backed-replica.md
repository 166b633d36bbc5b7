# A disk that is recovered from a backed replica ignores its full copies (open)

**Found by** seed 14002547 of the random simulation at a1fa090. It has not been tried on real processes.

The bucket loses a disk's manifest, a new replica becomes complete without its blocks, and the three full holders crash. `evac recover` builds a record from the new replica and
reports success. The full holders return. Their copies are quarantined and kept, but the disk stays unreadable.

**Cause.** `surveyFormerHosts` asks only `Record.FormerHosts`, which is empty in that record.
Why the new replica relied on the checkpoint 2 s after another host had missed its manifest is not traced.

**No fix has been attempted.** The survey could ask every agent, as the search for a merge source does, if the stamps still prove each block current after a recovery.

**Tests.** `TestUnrecordedFullCopiesSupplyLostObjects` is expected to fail. It clears `FormerHosts` instead of running a recovery. `TestFormerFullCopiesSupplyLostObjects` keeps them, and passes.
