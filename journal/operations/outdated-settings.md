# A restarted agent with a revoked access key

**Found by** an independent audit of the store's contract (a model). An agent that was down during a change of the credentials used the old ones for up to 31 s.

**Cause.** Its first fetch of the settings could reach its own outdated replica, and the next came 30 s later.

**Fix.** An agent also reads the settings through the group once after its start. Refusing the answers of unsettled replicas was rejected: after a power loss, backed replicas need
the store before the catalog has a majority. A host that was only cut off misses the change too, so a refused request triggers a fetch, at most every 2 s.

**Tests.** `TestHostThatMissedAChangeOfCredentialsLearnsThem`.
