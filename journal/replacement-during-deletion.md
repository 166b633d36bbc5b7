# A replacement brought back a deleted VM

## How it showed

An independent test of the clients (a model) sent `ReplaceVM` with an outdated revision together with `DeleteVM`. Both succeeded in 20 of
20 rounds, and the name had a new VM.

## Cause

The replacement reused `DeleteVM`, which is idempotent: it skips the precondition if the VM is being deleted or is gone.

## Fix

A replacement continues only if its precondition passed and its own proposal deleted the VM. The proposal stores the new VM's ID as
`Record.Successor`, which also decides between two requests with the current revision. A deletion that finds a successor fails.
`apply` no longer creates a VM whose replacement found it deleted.

## Test

`TestOnlyOneOfConcurrentDeletionAndReplacementSucceeds` in the simulation, over a range of offsets between the calls.

## Cost

`Successor` needs cluster version 3. Before that, outdated requests are refused, but two current ones within one commit can both succeed.
`replacement-beside-deletion-at-version-2` marks that.
