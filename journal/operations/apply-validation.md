# `apply` passed its dry run and then applied half of a manifest

## How it showed

An independent test of the clients (a model) changed one VM's `address` and another's `priority`. The dry run passed. The real run changed
the priority and failed, with or without `--allow-replace`. It also saw `start done` for a VM that stayed `pending`.

## Cause

The plan took an address for updatable. More generally, only the cluster could refuse a driver option, an image, a schedule or an
address, and it was first asked by the change itself.

## Fix

Another address is a replacement. Before any change, `apply` sends each spec to the new call `ValidateVMSpec`, and checks requested
addresses and unfinished imports against the list of VMs. A VM that it creates or starts must run, and an unchanged VM that is pending gets a warning.

## Test

`TestApplyChangesNothingIfAnyChangeWouldBeRefused` and `TestCommandsFailIfTheVMDoesNotReachTheRequestedState` in internal/cli.

## Cost

One more call per change, and the wait for each boot. Capacity is not checked in advance, because only an allocation proves it. Passing an
address from one VM to another takes two runs.
