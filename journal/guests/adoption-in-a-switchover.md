# An adoption between QEMU's switchover and the commit

**Found by** an independent test of Linux guests (a model). With `migration=qemu`, a restart of the source's agent during the cutover ended in
"Postcopy migration in progress, cannot cancel", and the VM restarted although nothing was committed.

## Cause

QEMU enters its post-copy before the commit, and resumes a guest only after a completed one. A live agent aborts by draining the stream and
answering for the target. The stream died with the agent.

## Fix

Before the switchover, the agent queues its end of the stream in a socket pair that the keeper holds. The next agent peeks at it and finishes the
migration in the same way, and removes it only afterwards, so that a second crash changes nothing.

| Rejected | Why |
|---|---|
| Rely on the [shorter cutover](../migration/streamed-postcopy-behind-others.md) | The reproduction could no longer hit the window, but it still existed. |
| Recover the paused post-copy into a local sink | The agent would have to speak QEMU's private exchange of bitmaps, per RAM block. |
| Store a new handle with the keeper | A round trip in the pause, and the driver does not know the keeper. |

**Cost.** Two descriptors per QEMU guest.

**Tests.** `TestGuestIsAdoptedBetweenSwitchoverAndCommit` kills a process that holds the driver in exactly that state.
