# A pre-copy that never ended after a canceled notice

**Found by** an independent test of moves under deadlines (a model). A busy Linux guest got too short a notice, which was canceled. Its migration stayed at 95%.

**Cause.** An earlier fix forbids a late guest's post-copy, so that its source can still shut it down. Only a leaving host sets strategies, so that one remained.

**Fix.** When a notice ends, the remaining migrations are throttled if they do not converge, as in a drain.

**Test.** `TestMoveOfALateGuestEndsAfterItsNoticeIsCanceled`.
