# The status claimed that every voter of a lost group answers

**Found by** an independent test of migrations (a model). After [a wave on starved hosts](votes-on-starved-hosts.md#six-of-nine-hosts-with-a-notice-of-25-s), nine VMs reported
"every voter answers, but no election succeeds" for minutes. That suggested a bug in elections.

**Cause.** The reason used the voters in the VM's catalog entry for whichever group had no leader. They are the VM group's, and lack the outgoing voters of a joint configuration.
A VM's three groups change their voters separately, so they differ when a deadline interrupts the change.

**Fix.** A replica without a leader reports its configuration to the survey, and the reason uses the newest one. Of a joint configuration it describes the voter set with the larger silent fraction.
The entry's voters apply only if no replica reports. A later change gave catalog shards the same rule.

**Tests.** `TestOutageNamesSilentVotersThatCatalogEntryLacks` gives the false reason without the fix. `TestOutageDescribesNewestVotersOfLeaderlessGroup` covers disk groups and joint configurations.
A simulation could not give a disk or address group other voters through `SetMembers`, because the reconciler supersedes that call.

**Cost.** One more field in a survey's answer, only for groups without a leader.
