# A power loss just after a replica's creation

**Found by** a simulation that also lost all three manifests. `evac vm recover` found no copy in one of eight runs.

**Cause.** The description in the index file was first synced by the next table commit.

**Fix.** The creation syncs it.

**Cost.** One sync per new replica.

**Tests.** `TestDescriptionIsDurableAtCreation`.
