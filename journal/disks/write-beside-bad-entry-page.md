# A bad sector in an entry page blocked a disk

**Found by** an independent test of the storage (a model), on real processes. In a fleet of one, a write to an extent whose entry page returned EIO never ended, and all later I/O waited for it.

**Cause.** The application of a record counted such a sector as zeroed, but `cachePages` read it first and failed the batch.

**Fix.** That read uses the same rule, for batches and copies.

**Cost.** A replica with peers now repairs that extent from them, instead of being removed.

**Test.** `TestWriteReplacesEntryPageInBadSector`.
