# Hosts without CPU time reported disks as lost

**Found by** a developer (a model), with 15 hosts that [created 205 VMs on one core](../consensus/consensus-limits.md#not-settled). No host had failed.

| Cause | Fix | Test |
|---|---|---|
| A create that timed out deleted its replicas, and then failed to destroy the disk's group in time. The leader found all replicas missing. This caused all 14 reports of the last run before the fix. | A disk that was never attached is reported only after a read of its VM's record has succeeded. | `TestDiskOfFailedCreateIsNotReportedLost` |
| The 30 s of a holder's silence included the time in which the leader heard nobody. A network outage had the same effect as soon as a majority had returned. | As for an eviction, silence counts only while the leader has contact with most voters. | `TestSilenceOfAllHostsIsNoEvidenceOfLoss` |

Destroying the group before the replicas was not built: beside a dead voter that takes seconds, in which the next attempt could lack their space.

**Cost.** A real loss is recorded up to 30 s later if the leader's majority has just formed. It is not recorded while the leader loses that majority at least every 30 s;
the VM's start then waits, and no former copy can be adopted.

The [original case](../../test/bugs/fixed/disk-lost-without-cpu-time.sh) then reported no loss in three runs. Most of its creates still time out.
