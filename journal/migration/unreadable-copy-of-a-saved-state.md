# An unreadable copy of a saved state counted as a copy

**Found by** an independent test of the fixes (a model). The `standby/` volume of one of two holders returned EIO. If the other holder was revoked, it deleted the only readable copy, which was a regression of the second copy.
If the unreadable copy was the first, every resumption loaded from it until the `suspend_timeout`.

**Cause.** A holder confirmed a copy from the pin in its memory. Removals and the choice of a source trusted that. A local read error was also blamed on each receiver in turn.

**Fix.**

- A check reads one page, or repeats the latest read that has failed. A read error, or a read of over 5 s, makes the copy unreadable. That is not final, because the volume may recover and the copy may be the only one.
- A copy is removed, by a holder that leaves, lacks space or cannot read it, or by the leader for a silent holder, only after another has been read whole with the right hashes. A replication that has just ended counts as that read.
- A leaving holder without that proof sends its own copy, behind the states that have no successor.
- A resumption selects among the confirmed copies, and advances by one with each failure.

**Cost.** A read of 4 KiB per check. A removal may wait for a read of the whole state, and so may a suspension that needs its space. If neither that read nor a copy fits the notice, `evac host revoke` reports the state as left, although another host has a copy.
Damage to single pages stays unnoticed until a verification, a replication or a load reads them.

**Tests.** `TestSavedStateSurvivesOneUnusableCopy`, `TestOnlyCopyOfSavedStateOutlastsReadErrors`, `TestDecideCopyAction`, and the scripts `revoked-holder-deletes-only-readable-copy` and `unreadable-saved-state-blocks-resumption`.
No test covers a stalled read, the leader's verification, or the advance after a failure.
