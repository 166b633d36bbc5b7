# A replacement destroyed forked copies without consent

An independent test of the operator's tools (a model) recovered a VM from its checkpoint, let the hosts with the later writes return as forks, and changed the VM's address.
The replacement deleted all three forks and exited with 0, although `evac vm disk delete-fork` needs consent for one.

The check before a deletion asked only whether the current disk works. It now also requires `--accept-data-loss` while the disk has a forked copy, for a deletion, a replacement, a prune and the removal of that copy's host.

`TestNamedSourceLeavesTheLaterCopyToTheOperator` expects the first two refusals.
