# A drain that missed a VM in post-copy

**Found by** an independent test of the commands and the API (a model). `evac host drain` began during a post-copy, whose target then failed. The VM restarted, and the command exited with 0.

**Cause.** The fix of the [exit status](../operations/evacuation-exit-status.md) follows only the guests that it has seen running. The source of a switchover or a post-copy is paused.

**Fix.** A paused guest also counts if its host is the source of its migration. An arriving one still does not.

**Test.** `TestRevokeReportsAGuestThatWasInPostcopyAtItsStart`.
