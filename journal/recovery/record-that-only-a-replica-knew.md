# A second recovery served the replica that the first had refused

**Found by** an independent test of the commands (a model), on real processes.

**Symptom.** An agent was paused for seconds, and the hosts of the other replicas were then lost. `evac recover` refused its copy, which "had left the replica set".
The same command then served that copy without `--source`, and acknowledged writes were gone.

**Cause.** A survey judges by the latest record that any host knows, which includes the one in a replica's memory. The group was rebuilt from its surviving voter's log instead.
In three cases on real processes, a logged survey showed set version 5, without the paused member, and the rebuilt group had continued from version 3, with it. The new epoch made
that record the latest, so the evidence was gone, and the unrestarted agent proved its own copy current. With two such copies the disk would have continued without any command.

**Fix.** A recovery that leaves the history undecided carries the surveyed record in `RecoveryChange.Surveyed`. The rebuilt group continues from the later of the two, with the higher commit limit.
A record of another branch is not adopted, because independent recoveries allocate the same epochs.

| Option | Verdict |
|---|---|
| Store the hosts that were found stale | Rejected. The old members would still decide which returning replicas suffice. |
| Change nothing if the best copy is stale | Rejected. The VM would no longer restart by itself when its replicas return, and a restart of the agent would erase the evidence. |

**Cost.** One more field, in one command of such a recovery.

**Tests.** `TestRebuiltGroupKeepsTheEvidenceAgainstACopy`, and `test/bugs/fixed/second-recovery-serves-refused-replica.sh`, which showed the bug in only about half of its runs.
