# A slow first target caused a false warning

**Found by** an independent test of Linux guests (a model). A guest got `restart_expected` 0.5 s into a notice of 30 s, changed to a fast target at 1.2 s and had moved at 3.4 s.
It obeyed the warning, and so lost its memory.

## Cause

The [warning beside slow targets](warning-beside-slow-targets.md) took a migration's target as final. The scheduler needs longer to leave a slow target than a warning needs to be sent.

## Fix

A VM that is late on its target is judged by a whole copy to the fastest host, until it has used up its changes of target or a search has found no other host.
Without that last condition, a guest beside fast but full hosts would again be warned too late. A longer debounce time was rejected: it delays every true warning.

**Cost.** Beside fast hosts without room, the warning comes about 1 s later.

**Test.** `TestSlowTargetCausesWarningOnlyIfNoOtherHasRoom`.
