# A probe that stayed off after a withdrawn warning

**Found by** an independent test of guests (a model), in the fix of [the probe that killed a guest in its shutdown](probe-during-shutdown.md).
A host got a long notice, its guest was warned of a restart, and the notice was withdrawn. The guest's service then failed, and nothing restarted it.

## Cause

The probe was suspended until the record's `ExpectedShutdownEnd`, a minute after the former deadline. That field only grows, and follows the VM to
its next host. It answers another question: how to interpret a power-off, for which too long a time costs nothing.

## Fix

A guest can begin a shutdown only while it can read the warning, and a shutdown gets a minute. So the suspension ends a minute after the
withdrawal, the move or the adoption, if the record's time has not passed before.

Resuming at once was rejected: a guest that read the warning just before its withdrawal would be killed in its shutdown again.
Lowering the record's field was rejected too, because a slow shutdown would then leave the VM stopped.

**Cost.** A service that fails in that minute is restarted up to a minute late.

**Test.** `TestProbeResumesOneShutdownTimeAfterWarningHasEnded`.
