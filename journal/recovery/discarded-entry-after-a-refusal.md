# A second recovery revived a write that a takeover had discarded

**Found by** seed 41 of the random simulation.

**Symptom.** An isolated host kept one unacknowledged entry. The VM restarted elsewhere, and read the block's earlier value. Then its groups lost their majority. `evac recover` found no proven
copy, and after `evac vm recover --source` with the advised one the guest read the discarded value.

**Cause.** A recovery without a usable copy gives the record an undecided history with a new branch ID, but keeps the log of the branch before. `describeCopy` let the record decide a pending entry only
for a copy in the record's own branch, which no copy then is. So discarded entries counted as possibly committed, and made their copy the latest. The resolution of an undecided history, which needs no
operator, chose in the same way. Entries that only the record proves committed counted as undecided.

**Fix.** `Record.GetLogBranchID` returns the branch that the log describes. `describeCopy` and the merge of earlier records' ends use it. An outdated record only leaves more entries undecided.

**Cost.** None.

**Tests.** `TestUndecidedRecordStillDecidesPendingEntries` and `TestEarlierRecordProvesAPendingEntryCommittedBesideAnUndecidedOne`. A build with more log statements did not repeat the failure in 13 schedules.
A debugger that was attached to the failing binary showed the undecided record, whose log started one entry before the end that the recovery kept.
