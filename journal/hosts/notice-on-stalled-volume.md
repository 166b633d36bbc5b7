# A stalled volume hides a notice

**Found by** an independent test of fencing (a model). On a host with a frozen data volume, a rebalance recommendation ended all polling.
The host missed the notice that followed, and its VM lost its memory.

**Cause.** The poller applied each change itself, which included the sync of `host-state.json`. The drain of a shutdown did the same.

**Fix.** Changes by the cloud and by a shutdown are saved in the background. The cloud repeats its notice after a restart, and a shutdown is not stored.
An operator's change takes effect first too, but its call still waits, because success promises that it survives a restart.

**Test.** `TestStalledVolumeDoesNotBlockNextCloudNotice`.
