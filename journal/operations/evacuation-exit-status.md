# `host revoke` exited with 0 although a VM lost its memory

## How it showed

An independent test of the clients (a model) put two silent addresses first in `--server`. The command did not mention a VM that missed
the deadline. It also saw status 8 for a VM that moved live and was then deleted.

## Cause

The command compared boot IDs with a snapshot. So that it would not delay the notice, the snapshot had 500 ms and dropped its errors.

## Fix

The client reads the host anyway, for its ID. That answer, and each progress poll, lists the guests with their epochs. Afterwards the
events of each VM with a later epoch say whether it migrated, was stopped or was evicted. If none appears within 15 s, the status is 6.

## Test

`TestRevokeReportsWhatTheEventsShow` in internal/cli.

## Cost

The notice goes out sooner. The command waits for the catalog to have the events, and exits with 6 during an outage of the catalog.

## Rejected

Selecting events by time would depend on the clocks of the client and of two hosts. Epochs need no clock.
