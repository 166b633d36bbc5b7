# Streamed guests that paused behind other moves

**Found by** an independent test of Linux guests (a model). Three idle guests with `migration=qemu` paused for up to 18 s, in an evacuation that
ended 20 s before its deadline.

## Cause

QEMU counts each zero page as remaining until its first pass has reached it. Every sender thus thought itself late at its first poll and paused its
guest, whatever its rank. The device state then waited in the one ranked stream behind all the memory of the VMs before it.

## Fix

- In the first pass, the remaining bytes are at most the non-zero bytes that have not been sent.
- Only the first migration in the plan may begin a post-copy.
- From the pause on, the stream precedes every rank.

The reproduction's pauses were then about 70 ms.

**Tests.** `TestNoPostcopyBeginsThatWouldBlockOrLoseTheGuest`.
