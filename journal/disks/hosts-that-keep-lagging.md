# A slow host that kept getting replicas

## Problem

After the loss of a zone, a fleet of 400 hosts never converged: 100 to 200 disks stayed in repair. One machine with five hosts was slow at times. Writers removed its replicas
from their logs, 2,184 times on one host in ten minutes, and the leaders replaced them. That host was then the emptiest of a short zone, and got the next replicas.

## Causes and changes

| Cause | Change |
|---|---|
| `replicalag.Detector` compares the complete members of committed writes. The worst writes commit without the slow host, and its new replicas never became complete, so it was rarely `host_slow`. | `replicalag.Removals` counts a writer host's removals for lag. Three incidents, each within 30 s of the previous one, are a verdict like that of the detector. The host is then avoided, and drains in its batch if that lasts. |
| A fill that only improved the placement moved to other hosts like an urgent one, even into a worse zone, where it was deleted again. | No fill moves while the disk has three complete, staying replicas. |
| Every change of the record reset the interval of the search for a better placement, so a failed move was repeated after 15 s. | A move whose replica has not stayed delays the next by 15, 30 and then 60 s. |
| The writer withdrew its report of a lagging replica once that was leaving. The leader then kept the replica for its zone, and the two alternated for good. | The report lasts until the replica is a member again. |

The last cause was not in my reading of the logs. The test for the third found it: the unreachable replica was never deleted, so no move was ever repeated.

## Options

| Option | Verdict |
|---|---|
| Count incomplete members in the detector | Rejected by argument. A replica that is being filled may lag for good reasons, and a removed one is in no comparison. |
| Let the slow host count the writers that report it | Not built. It needs another heartbeat flag, and one pause makes all writers report at once. |
| Count the removals per writer host | Built. A removal already compares the host with two members, and passes `Outliers`, which bounds the hosts that one writer blames. |

I applied the rule to the logged removals of that run, which also include those of silent and leaving hosts. It named the slowest host in 19 of 20 half minutes, and between 4 and 18
of the 400 hosts in all but one, which had 43.

**Tests.** `TestHostWhoseReplicasKeepLeavingTheirLogsGetsNoNewOnes`, `TestFailedMoveToABetterZoneBacksOff` and `TestOnlyRepeatedIncidentsShowASlowHost`. No test isolates the second change.
