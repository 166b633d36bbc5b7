# The simulated operator accepted every refusal of a recovery

**Found by** a review of the tests (a model).

**How it showed.** By reading: the random simulation named a source after any refusal, or waited for the lost hosts. A recovery that needlessly reported a disk as lost failed no seed.

**Fix.** Each such report is compared with the files of the running hosts. A copy with every acknowledged write must be offered, and two that a working group lists as complete must need no consent.

A refusal of a lone copy, or of copies whose group has no majority, is still accepted: whether the evidence proves those current is the decision under test, and the oracle would have to repeat it.

**Test.** `sendCheckedRecovery`, in `TestRandomFaultsKeepInvariants`.

It failed 5 of at most 12 seeds with a planner that offers no copy, and none of 60 without that change.
