# A commit to a frozen guest

**Found by** an independent test of the moves (a model). The target's guest process was stopped during the pre-copy. The move committed,
the healthy source was killed, and the VM restarted 5 s later.

## Cause

The agent writes the pages itself, and the process driver's `Load` only parses the device state. Nothing needed the guest before the commit.

## Fix

The target asks its guest in the request that already precedes the pause, so the pause is no longer. No answer aborts the move after 10 s.
A guest that freezes after that question is a failure of the new owner, like one just after the commit.

**Tests.** `TestMigrationDoesNotCommitToFrozenTargetGuest`.
