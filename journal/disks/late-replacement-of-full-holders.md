# A late replacement when every holder's volume is full

**Found by** an independent test of the disks (a model). Replacements started only after 32 s.

**Cause.** A writer removes no replica while none has its batch. A replica withdraws by itself after 12 s, but counted them from its next audit, which is up to 30 s later.

**Fix.** A failed write starts that time. The 12 s remain, because they span two attempts of the storage to recover.

**Test.** `TestFailedWriteStartsReplacementOfFullHolders`.
