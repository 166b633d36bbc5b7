# A commit that outlasted its caller's timeout never returned

**Found by** a unit test (by a model), after the [fix of slow elections](slow-elections.md) had left 1 of 4 runs on real processes with VMs down for 90 s.
With syncs of 3 s on all hosts, the simulation kept VMs down in 6 of 6 runs.

**Cause.** A commit waits for the batch in flight and then for its own, so it takes 3 to 6 s. A call to the leader ends after 5 s, and a disk's attachment
waits 3 s. The retry appended a new entry and waited for that one. Every entry committed, and no caller learned it.

**Fix.** The leader remembers a proposal whose caller has gone until its entry is applied, and gives the result to an equal proposal for which the same
host is waiting. The retry's own entry then is the one without a result. The two have equal bytes, so the history is one that was possible before.
A disk or address group also no longer follows the leader of its VM group while syncs are slow: that election stopped it for 10 s.

| Tried or considered | Result |
|---|---|
| Longer timeouts | Each package has its own, and each would again be too short for some volume. |
| The retry takes over the pending entry and appends none | Failed in 8 of 20 runs, because a retry can overtake the cancellation of its predecessor. |
| Equal proposals share one result | Two callers would both win one compare-and-swap. |

**Cost.** An abandoned proposal counts against the 4,096 requests of a replica until its entry is applied.
In 25 simulated runs the last VM booted 37 to 72 s after the crash, and in four runs on real processes within 45 to 62 s.

**Tests.** `TestRetryReturnsResultOfCommitThatOutlastsCallerTimeout`, `TestVMsRestartAlthoughAllRaftSyncsAreSlow`.
`TestElectionFinishesAlthoughSyncsOutlastItsTimeout` had been given three minutes because of this bug, and has one again.
