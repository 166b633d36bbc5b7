# An isolated agent removed a healthy host

**Found by** an independent test of the clients (a model). After 48 s of a partition, `evac host remove` through the isolated agent exited with 0. When the partition ended, the named host
exited with its guests, and its data directory was unusable.

**Cause.** The serving agent decided by its own gossip and calls, and silence looks the same from either side of a partition.

**Fix.** Unless the host itself answers that it is released, a leader of its catalog shard, confirmed by a quorum, must no longer have it in service. For an ID without a known name every shard is asked.

**Cost.** A dead host cannot be removed while that shard lacks a quorum. `evac catalog recover` comes first then. Tokens are still revoked without one.

**Test.** `TestHostIsRemovedOnlyIfTheCatalogHasItDown`. The original case passed three times.
