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

## Slow hosts beside a group without a leader

Without a leader nothing is recorded, and the status derived `disk_lost` from one round of calls with a timeout of about a second. Three hosts that stalled for 4 s at a time failed that round.

| Option | Verdict |
|---|---|
| A longer timeout for the round | Rejected. Every status beside a crashed host would wait for it, and a longer stall would still fail. |
| Recent signs of life from the transport | Rejected. Only peers of those hosts have them, and a threshold below the 10 s in which a status must name the cause only moves the problem. |
| `disk_unreachable` until gossip has every holder as down | Built. Deletions already draw that line. The problem is critical and appears as early as before; `disk_lost` follows about 12 s after a real crash. |

`TestDiskIsNotReportedLostBesideSlowReplicaHosts` checks it. A host that is stopped for longer than gossip's timeout cannot be told from a crashed one.
