# A start was refused for memory that a stop was still freeing

## How it showed

An independent test of moves (a model) ran `vm stop` and `vm start`, and `vm delete` and `vm create`, without a delay on full hosts. The second
command was refused each time, and every restart stored a `capacity_needed` event.

## Cause

The instance released its epoch while a goroutine still freed the memory and held the ledger's allocation.

## Fix

After a requested stop, the epoch ends when the memory is free. After a failure of the guest it waits only if the host has no room for a
second guest. A leaving host never waits.

## Test

`TestStopEndsOnlyWhenTheMemoryIsFree` in the supervisor.

## Cost

A stop, restart or deletion takes about 0.2 s more per GiB.

## Rejected

Marking the allocation as ending and letting searches wait needs a new field in every load report, and a wait in every search.
