# A test expected a host to stay that no group needed

**Found by** repeated runs of `TestRevokedHostsKeepGroupsAliveUntilSuccessorsArrive`. With five of six hosts revoked and three voters, 7 of 131 runs reported
"released without a successor". The release of format version 2 does that in 9 of 150.

**Cause.** The test was wrong, and so was a sentence of docs/consensus.md. A group [keeps only the leaving voters](vote-handover.md) that it needs to have
three, here two of five. The five deadlines are equal, so each group chose any two, and the test passed if those choices and the disks happened to cover all five hosts.
Keeping all five would be less safe: a broken notice of three would end the group.

**Fix.** The test now ends every released host at once, with its data. It then requires a leader for every group, three or more voters in each, and every
voter and every disk replica on a running host, before the staying host crashes as before. In a fleet of three that implies the former check.
