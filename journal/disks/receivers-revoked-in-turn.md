# Receivers that were revoked in turn kept nothing

**Found by** the profile `chain` of the deadline search, once [busy guests](link-for-urgent-copies.md) no longer hid it.

**How it showed.** An idle disk of 4 MiB on links of 80 KiB/s was lost, although one copy needs half of the notice. Its receivers got their notices less than 26 s apart.

**Cause.** A notice gives a fill another rank, and a new plan discards the answers in flight. Three sources shared the receiver's link, so the first three extents all arrived together after 25 s. No receiver lasted that long, so none
stored a block, and none could pass one on.

**Fix.** Where one answer takes a second or more, the streams of an urgent copy get their ranks by the age of their requests. The answers then arrive one after another, and the partial copies add up.

**Failed attempt.** The same order for every copy made six third copies miss the deadline of `WaitingRebuildsMoveToFreeLinks`. Why was not traced.

## The searches

CI now runs seeds of all eight profiles. The only loss that the search excuses is one after every storage host has ended. Scenarios with a limited link write incompressible data; two that
need small objects in the store say so. `TestRandomFaults` and its excuses are unchanged.

Of the first 45 seeds of `chain`, 7 lost the disk before guests yielded, and one does now. That one, seed 45, failed in some runs only; see [its trace](answers-lost-to-notices.md).

Of 120 seeds of `shortage`, four left no host, and one is an open bug. Its writer was cut from the staying replicas, which copied every entry up to the commit limit from the members. Two members
then ended with their notices, and the third crashed with the writer. A takeover needs the answer of one member, which also fences the old writer's reads, so the limit alone does not suffice. No fix was tried.

**Test.** `TestReceiversThatAreRevokedInTurnKeepTheirBlocks`.
