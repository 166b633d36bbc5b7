# A busy guest left for a post-copy that could not end

**Found by** an independent test of Linux guests (a model). A guest with 40 s of pages left and 20 s to its deadline was cut over. Nobody pressed its power button, and it was killed with its file system mounted.

## Cause

The [same mistake](streamed-postcopy-past-the-deadline.md) had been fixed only for `migration=qemu`. The default engine chose a post-copy for being late, however late.

## Fix

While the verdict that warns a guest holds, its pre-copy goes on without a post-copy. The source then presses the button. The engine's own rate was not used
for this: it never falls below a quarter of the local link, so it does not show a slow target.

A guest without a power button still gets the post-copy. It has nothing to lose, and the estimate may be wrong.
I also expected a busy guest to begin a post-copy to a slow target before the scheduler could change that. Four simulated runs did not show it, so no rule was added.

**Cost.** A guest that is estimated to be slightly late, and would have made it, is shut down instead.

**Test.** `TestBusyGuestThatCannotBeSavedGetsItsPowerButton`.
