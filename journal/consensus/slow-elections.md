# Elections did not finish under slow syncs

**Found by** an independent test of fencing and failover (a model). With syncs of up to 3 s on all hosts, 2 to 5 of 16 VMs had no leader 90 s after one crash.

**Cause.** An election needs a sync of the candidate and then one of each voter. Its timeout was 1 to 2 s, so the candidates began the next term before the votes arrived.

**First attempt.** Stretching the timeouts of every replica that had voted passed a unit test, but left 11, 1 and 0 of 16 VMs down on real processes.
A vote request leaves only after the candidate's sync, so every voter had become a candidate by then, and each split vote now took 13 to 26 s.

**Fix.** A pre-vote request needs no sync. A replica that receives an acceptable one, or campaigns itself, stops its election timers for the syncs that remain,
measured by its own writes (`multiraft/election_wait.go`). It yields once per term, so a candidate that cannot win blocks nobody for good. Nothing changes below 250 ms per sync.
In 1 of 24 simulated runs, one host's writes always arrived just before its volume's next sync, so it saw no delay and ended 18 terms. A replica
therefore uses its longest sync of the last 20 s, and waits longer from its third candidacy on.

**Cost.** If the candidate crashes during such an election, the next one starts up to six syncs later.

**What remains.** In 300 simulated runs a group committed within 35 s of its leader's crash. A failover needs three elections and several commits, and on real processes
1 of 3 runs still had 8 of 16 VMs down after 90 s. Suppressing leader transfers between equally slow hosts did not help: 2 of 4 runs failed, and that change was dropped.
A unit test of it showed a further cause: [commits that outlast their callers](slow-commits.md).

**Test.** `TestElectionFinishesAlthoughSyncsOutlastItsTimeout`.
