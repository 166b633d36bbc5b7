# Read-only replicas justified the deletion of a healthy one

**Found by** an independent check of the removal gate (a model), as a suspicion that was never tested. A scenario now confirms it.

## How it showed

Two replicas were read-only after a write error, and the host of the third had a notice. Two spares were listed, and had received nothing. The revoked host deleted its copy, which left the disk on
two failing volumes. The existing scenario had passed only because it had no spares.

## Cause

The evidence for a deletion asked which writes a replica has, and not whether it will stay.

## Fix

`Status.CanReplaceCopy` excludes a read-only replica, for the leader and for the deleting host. A host beside such replicas is released only after their successors are complete.

**Test.** The scenario `ReadOnlyReplicasReplaceNoCopyBeforeADeadline`.
