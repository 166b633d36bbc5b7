# An agent exited with 0 although its drain restarted a guest

**Found by** an independent test of Linux guests (a model), with a guest that needed longer to move than `--drain-timeout`.

## Cause

The drain counted the guests that were left 0.6 s before its timeout. A guest that obeys its power button has ended by then.

## Fix

The supervisor counts the guests that power off in expectation of a restart, and the drain adds those. The evacuator's list of pressed buttons was rejected: it
lacks a guest that acts on the warning, and includes one that ignores the button and then moves.

**Test.** `TestDrainFailsIfGuestShutsDownForItsTimeout`.
