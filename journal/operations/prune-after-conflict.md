# `apply --prune` deleted a VM that evac had renamed

## How it showed

An independent test of the clients (a model) lost all hosts of `db`, recovered, and let `apply` create an empty `db`. The hosts
returned, and the original became `db-conflict-5`. The next unchanged `apply --prune app=db` deleted it with the only copies of the data.

## Cause

The renamed VM keeps its labels, and its new name is in no manifest.

## Fix

Pruning skips names of the form `NAME-conflict-N`, with a warning. `vm start --label` had the same blind spot: it would start the
second `db` behind the same DNS label. It skips such a VM too.

## Test

`TestVMRenamedAfterAConflictIsNeitherPrunedNorStartedByLabel` in internal/cli.

## Cost

A VM that an operator named like that must be deleted by name.

## Rejected

An API field for `Record.Conflict`. A start clears the conflict, so a periodic `apply` would delete the VM as soon as the operator
booted it to save its data. The name lasts, and also works with older agents.
