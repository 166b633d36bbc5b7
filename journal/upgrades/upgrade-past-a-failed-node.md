# The rolling upgrade went on past a node that did not start

**Found by** an independent test of the operator's tools (a model), which saw `evac status --check` pass just after an agent's launch.
With a package or a configuration that fails at the start, the documented loop would have taken down one node after the other.

## Cause

A node that exits on SIGTERM leaves the cluster in order, so its absence is no problem. The unit has `Type=exec`, so `systemctl restart` returns before the node has read anything.

## Fix

The loop also waits for that node's `/readyz`. Two other ways were rejected. Counting a departed host as a problem would raise an alert at every
scale-in. `evac host show NAME` also answers for a gateway that shares the agent's name.

**Test.** `TestDocumentedUpgradeWaitsForNodeThatDoesNotStart` takes the condition from the page.
