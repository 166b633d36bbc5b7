# A refused `cluster set` had changed the group size

## How it showed

An independent test of the clients (a model) combined `--group-size 3` with a fetch rate in a cluster without a store. The command exited
with 2, every group shrank, and no `api_change` event named the call.

## Cause

`UpdateSettings` committed each field before it validated the next. The audit assumed that every error but `unavailable` means no effect.

## Fix

All fields are validated first, and the object store, which can still refuse, is committed before the others. The provisioner notes
each commit in the call's context, so a replacement, import, restart or restore that fails later is recorded too.

## Test

`TestRefusedSettingsChangeNothing` and `TestCallThatFailsAfterACommitIsAnAPIChange` in the simulation.

## Cost

None. The settings are in several catalog shards, so an outage can still apply a part; that is status 6.
