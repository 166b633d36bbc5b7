# A restart reported success without a new guest

## How it showed

An independent test of the API (a model) found two cases. A VM waited after a failover, with a pending reduction that would have fitted, and
`RestartVM` left it waiting. And in 26 of 50 rounds a restart that a forced stop had canceled succeeded.

## Cause

`Restart` had no effect without a booted guest. The cancellation was recognized only while a poll still saw the old guest.

## Fix

A restart of a VM without an owner applies its pending resources. A restart is `aborted` whenever the VM is no longer meant to run.

## Test

`TestRestartAppliesPendingResourcesOfWaitingVM` and `TestRestartThatAForcedStopCancelsIsAborted` in the simulation.

## Cost

The first fix needs cluster version 3.
