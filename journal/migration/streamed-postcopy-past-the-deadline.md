# A post-copy that could not end, in place of a warning

**Found by** an independent test of Linux guests (a model). A guest with `migration=qemu` needed 35 s and had 24 s. It was cut over after 0.2 s, and
killed at the deadline without `restart_expected` or a press of its power button.

## Cause

"Only a post-copy meets the deadline" had no upper bound. After the commit the source warns nobody, and the target has no notice.

## Fix

A post-copy begins only if its bytes fit the time that is left. The guest otherwise stays on its source, which warns it and shuts it down.

**Tests.** `TestNoPostcopyBeginsThatWouldBlockOrLoseTheGuest`.
