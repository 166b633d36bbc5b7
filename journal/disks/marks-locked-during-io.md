# One stalled replica blocked the status of every disk of its host

**Found by** a review of the code (a model). It was not seen on real processes.

**Cause.** The update of the high-water marks held the lock of their table while it waited for each copy's lock, which is held during I/O. Every status request reads that table.

**Fix.** The update reads a copy's status without the table's lock. If the copy is deleted or changes its branch meanwhile, the update discards that status, because the old mark would make the next copy look rolled back.

**Test.** `TestMarksAreAvailableWhileACopyIsStalled` checks both rules on the new function. **Cost:** none.
