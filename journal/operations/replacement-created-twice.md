# A replacement that was created twice

**Found by** an independent test of the fix for [interrupted replacements](interrupted-replacement.md) (a model). The agent was paused after the deletion. The shard's leader
created the VM, an operator deleted it, and the agent then created it again.

**Cause.** Only the leader's creation required the pending replacement. The agent's own second attempt did not.

**Fix.** Every attempt requires it. The first fix left out the staged VM, and the test of a [pending replacement](invisible-replacement.md) then failed in 5 of 20 runs:
an isolated agent whose proposal was lost found the group destroyed by another request's deletion, and took that for its own.

**Tests.** `TestLateAgentDoesNotRepeatAResumedReplacement`, `TestPendingReplacementIsListedAndCanBeDeleted`.
