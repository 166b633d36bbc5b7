# The second SIGTERM started a drain

**Found by** an independent test of the operator's tools (a model). It sent five agents two signals each, in turn, and started four. No catalog shard had a leader.

**Cause.** The second signal ended the [wait for a stop of the cluster](../upgrades/cluster-stop.md) as an admission does, so the agent announced a drain just before its exit.
The leaders that still ran removed its votes. The earlier test crashed the hosts during that wait, and never ended it.

**Fix.** A drain that is canceled during the wait changes nothing. It has no cost.

**Test.** `TestSecondSignalStartsNoDrain`.
