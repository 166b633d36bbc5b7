# A new host started guests without the features of the cluster version

## How it showed

The reproductions of [a lost warning](../migration/warning-across-agent-restart.md) and of [pending resources](../migration/pending-resources-without-room.md) still failed,
3 of 3 and 1 of 3 times, after their fixes had passed the unit tests and the simulation.

## Cause

A node read the version from gossip once per second, first before it had joined. A guest that started in that second had no word for its warning.

## Fix

A node that knows no version looks every 20 ms.

## Test

`TestNewNodeAdoptsTheVersionWhenItJoins`.

## Cost

A window of 20 ms and one sync remains, in which the node behaves as at version 2.
