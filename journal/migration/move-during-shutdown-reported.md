# `host revoke` reported a live move of a guest that was shutting down

**Found by** an independent test of the clients (a model). A guest without a target got its power button, a replacement host arrived, and the guest moved
in its shutdown. The command printed `migrated live` and exited with 0. Twenty seconds later the VM restarted with `missed_deadline`.

## Cause

The command took a `migrated` event as final, although the host listed the VM as stopped.

## Fix

For a VM on that list, a move is final only after the minute that a shutdown gets. Counting every listed VM as lost would be wrong for a guest that ignores
the button, and for one whose commit wins against the deadline.

**Test.** `TestRevokeWaitsForGuestThatMovedDuringItsShutdown`.
