# A leader removed the only replica that the writer reached

**Found by** an independent check of clients' records (a model). In a partition between two zones, the I/O of some VMs hung until the partition ended.

**Cause.** The leader declared a holder failed on its own view, in a race with the transfer of its leadership. All complete replicas were then on its side.

**Fix.** As for a voter, the leader first asks the other voters, and keeps a replica that one of them hears. The writer still removes a replica that it cannot reach.
The report of a lost disk had the same flaw, which a drill without enough processors suggested, and asks the voters too.

**Cost.** One round trip before the removal of a failed replica. It needs cluster version 3.

**Tests.** `TestLeaderRemovesNoReplicaThatAnotherVoterHears`, `TestLeaderReportsNoLossWhileAnotherVoterHearsHolder`.
