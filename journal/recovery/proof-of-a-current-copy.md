# A recovery took the lack of a contradiction for proof

**Found by** an independent test of recoveries (a model), on real processes. The second case had been a documented limit.

**Symptoms.** `evac recover` exited with 0 and served old data, without `--source`:

1. from a replica that had been replaced long before, although `evac status` named the three current hosts; with an object store, from an outdated checkpoint;
2. from a lone replica whose whole data directory had been restored from a backup;
3. from a former `disks` volume of a stopped VM, on a new host;
4. from a replica that was still listed, as `rebuilding`, and whose own record called it a member.

**Cause.** A copy was current unless something contradicted it, and the record that judged it could come from its own host. The catalog's summary was not evidence at all.
A checkpoint that was later than a trusted replica was trusted too, although it proves that writes have bypassed that replica.

**Fix.** `diskrecovery/proof.go` asks for a proof, with the takeover's own rule (`CanDenyEntry`): one member that has not restarted, or two that have. A commit limit, a recorded
answer, a closed log and a log of one member count only in a committed record. Any copy with a later write refutes the proof. Each summary in the catalog now has the version of
the disk's record, and a later one, or a later start of the VM, shows that the surviving record is outdated. Quarantined files are salvaged before the plan, and then face the same rule.

| Option | Verdict |
|---|---|
| Only print that the lone copy may have been rolled back | Rejected. `--accept-data-loss` consents before that line exists. |
| Doubt a replica that the summary does not list | Rejected. A summary lags by up to 5 s in a wave, so new replicas would be doubted. The version orders the two. |
| Publish a summary for each new version | Rejected. Each attachment would cost a write to the catalog. The version only accompanies the changes that are published anyway. |
| Use the version at which a replica last joined or left | Built first. It missed the fourth case if that replica had only been partitioned. |
| Rebuild the groups and let the VM wait, as for a lost disk | Rejected for an outdated record. The rebuilt VM group publishes that record over the summary, and a repetition would succeed. Such a recovery now changes nothing. |
| Trust two volumes that agree, without a record | Rejected. Two former replicas agree too. |

A wrong guess: I first kept the salvage inside the last stage. A named host then had only the empty copy that a leader had created beside its files, and was refused.

A regression that CI caught: a copy with a write of a later log than the record's left the end unproven for good, so an undecided disk no longer came back when two of its replicas returned
(`TestUndecidedDiskServesNothingUntilTwoReplicasReturn`). For such a disk, two intact listed copies of the latest log now count like two copies of a closed one.

**Cost.** These recoveries now take a second command, `evac vm recover VM --source COPY`, for each VM: a lone restarted or salvaged replica, a later checkpoint, and a disk whose group has no survivor.
The summary and the survey each have one more field. The write path is unchanged.

**What remains.** A replica that was bypassed while its agent kept running, or two bypassed ones, pass for current if every host that knew better is lost before the catalog has learned of it. Their
bytes equal those of current replicas. So do several `disks` volumes that lack only the last two seconds, the lag of the high-water marks; a mark for each write would cost a second sync.
For a disk of format version 3 the rule is the conversion's: one replica suffices if every listed host has answered.

**Tests.** `TestProofOfTheLastWrite`, `TestComputePlanChoosesActionAndSource`, `TestRecoveryRefusesAReplicaThatTheCatalogShowsToBeReplaced`, `TestRecoveryRefusesAListedReplicaThatTheCatalogShowsToBeBypassed`,
`TestRecoveryRefusesALoneReplicaThatWasRolledBack`.
