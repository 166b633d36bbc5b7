# An apply that took a pending replacement for a VM

**Found by** an independent test of the fix that [lists pending replacements](invisible-replacement.md) (a model). A repeated `evac apply` counted one as unchanged and exited with 0.

**Cause.** It compared only the specs.

**Fix.** It creates such a VM if the manifest has it, and still prunes it otherwise.

**Test.** `TestPendingReplacementIsCreatedOrPruned`.
