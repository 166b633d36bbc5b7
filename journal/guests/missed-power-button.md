# A booting guest missed the power button before a deadline

**Found by** an independent test of Linux guests (a model), from reading. A guest ignores its power button until its boot has loaded the driver.
`vm stop` presses it every 2 s for that reason, but the shutdown before a deadline pressed it once. Such a guest was killed with its file system mounted.

## Fix

The button is pressed every 2 s while the warning of a restart stands and no move has begun. Without those conditions, a withdrawn notice
or a late replacement host would have shut down a guest that had just been saved.

A second test (a model) showed that slow targets defeated this. The plan covers only the local link, so it started a new move at once, and that ended the presses.
A guest that shuts down now starts no move while it is late on the targets' links, and gets the button anew if a move has begun and it is late again.

**Tests.** `TestPowerButtonIsPressedAgainOnlyWhileWarningStands`, `TestButtonIsPressedAgainBesideSlowTargets`.
