# A move was aborted for an outage that had ended

## How it showed

`TestGuestRunsOnResidentCopyThatAbortedMovesHavePatched` failed 4 times in 15 runs, in the move that follows the end of a cut link.

## Cause

The target's silence still counted from before the cut, and reached 1.5 s before the next heartbeat.

## Fix

A migration asks its target for a heartbeat when it begins.

## Test

That test, unchanged.

## Cost

One datagram each way per migration.
