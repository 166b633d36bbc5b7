# Elections did not finish under slow syncs

**Found by** an independent test of fencing and failover (a model). With syncs of up to 3 s on all hosts, 2 to 5 of 16 VMs had no leader 90 s after one crash.

**Cause.** An election needs a sync of the candidate and then one of each voter. Its timeout was 1 to 2 s, so the candidates began the next term before the votes arrived.

**Fix.** A replica that has voted in a term without a leader stretches its timeouts by four times the latency of its own writes. One that has voted
for another also drops its early campaigns. Nothing changes below 250 ms per sync, or before the first vote, so one old slow sync delays no failover.

**Cost.** If a candidate crashes during such an election, the next one starts after 13 to 26 s at 3 s per sync.

**Test.** `TestElectionFinishesAlthoughSyncsOutlastItsTimeout`.
