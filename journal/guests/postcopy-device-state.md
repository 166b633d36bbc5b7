# Aborting a streamed post-copy under QEMU 10.2

## Problem

With `migration=qemu`, the driver aborts a post-copy that has not been committed by discarding the stream and sending `MIG_RP_MSG_SHUT` in the target's name. QEMU then completes, and can continue the guest.

QEMU 10.2 added the status `postcopy-device` (commit 7b842fe354). `postcopy_start` puts a PING with the value 0x42 behind the device state, and `migration_iteration_run` completes only after its PONG.
In v10.2.0 and v10.2.4 that wait has no other exit, and `SHUT` ends the thread that would read the PONG. The guest would stay paused. This was found in the source.

## Options

| Option | Result |
|---|---|
| Close the stream in `postcopy-device`, where QEMU fails instead of pausing | It races with the real PONG, and 10.2 does not notice it once all pages are sent. |
| Send the PONG before `SHUT`, in the abort and after an agent restart | Two places, and a target that fails sends its own `SHUT` first. |
| Send the PONG once, before `migrate-continue` | Chosen. QEMU keeps the flag until the next migration, so it then behaves like 10.0 on every path. 10.0 only increments a semaphore that `postcopy-preempt` would use. |

The early PONG gives up QEMU's own fallback after a failed load. evac does not use it: the commit waits for the target's load, and an abort resumes the source.

## Runs

No build of 10.2 was available. Debian's 11.1.4 has the same wait. Under it, `TestStreamCanBeAbortedAtEveryStep` hangs without the PONG, already in `SwitchOver`, and passes with it.

That run found a second fault: `TestPostcopyKeepsHotGuestIntact/qemu` lost its guest to `UFFDIO_REGISTER: device or resource busy`. Since 10.2, a target reports `completed` from its listen thread, and
unregisters its userfaultfd later in a bottom half. The agent attached its own in between. One more QMP round trip would still race, because the event precedes the scheduling of that bottom half.
The driver now polls `query-yank` until the migration is gone, which is the last step of the cleanup in 10.0, 10.2 and 11.1.
