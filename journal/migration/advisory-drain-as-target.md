# A last resort that the scheduler refused

**Found by** an independent test of the moves (a model). The only host with room had a full data volume. Five moves to it were each aborted
with "is leaving", and after the deadline the VM restarted on that same host.

## Cause

Placement counts an advisory drain as degraded, while the heartbeat says that the host is leaving. Each abort also doubled the target's backoff.

## Fix

The planner describes a target as placement does: an advisory drain without a deadline is not a departure. No cost.

**Tests.** `TestEvacuationUsesHostWithFullDataDirectoryAsLastResort`.
