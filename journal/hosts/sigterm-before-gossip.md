# One SIGTERM to a starting agent killed its guests

**Found by** an independent test of the clients (a model). It killed an agent, started it again, and sent one SIGTERM before its gossip had rejoined,
a window of 0.1 to over 1 s. The agent logged `drained`, exited with 0, and all its guests lost their memory beside idle hosts.

## Cause

An agent skipped the drain if gossip listed no other agent. That was meant for a cluster of one host, but an empty list is also what a new process has.

## Fix

The drain is skipped only if, in addition, no local group names another voter. Groups are on disk, so they are known before the gossip is.
Waiting a fixed time for the gossip was rejected: it has no bound, and a host that is cut off for a moment has the same empty list.

**Cost.** The last running agent of a larger cluster no longer exits at once on one SIGTERM. Like the one before it, it waits for `drain_timeout` or a second signal.

**Test.** `TestShutdownBeforeGossipHasJoinedMovesGuests`.
