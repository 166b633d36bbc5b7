# Downloads that ignored a raised fetch rate

**Found by** an independent test (a model), which saw replicas stay backed long after the rate was raised.

**Cause.** A request kept the rate from its start, and set the host's limiter back to it before each quantum. That also slowed every later request.

**Fix.** A download reads the rate again every second. It also reserved at most that far ahead, which [starved some downloads](starved-downloads.md).

**Tests.** `TestRunningDownloadFollowsARaisedFetchRate`.
