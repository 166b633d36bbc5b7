# What delays the restart of an agent

**Found by** an independent check of the promises (a model): at load averages of 100 to 235 on 32 cores, agents needed up to 5.5 s to start, and their VMs restarted.

**Measurements.** In two later runs with faults at a load average of 50, the longest time from an agent's first log line to its start was 1.4 s. A build that logged the time and the scheduler's statistics of each step
ran once at a load average of about 90. Its longest step was the opening of the disk replicas: 0.7 s, in which its threads ran for 0.3 s and waited 1.2 s for a processor. The 5.5 s did not recur, so their cause is not proven.

These waits in the code do not depend on CPU time:

| Wait | Bound |
|---|---|
| A signing node asks whether the cluster refuses it | 0.5 s |
| Another agent tries the next address beside a silent one | 0.1 s for each |
| No node answers the identity claim | 1 s |
| Syncs of the data directory | The device's latency |
| Every signing node refuses the connection, and another address is silent | 2 s and more, before the fix |

**Cause of the last.** A round of attempts ended only with its slowest, so a node that was restarting too was asked again only after a dead one had timed out. It was found by reading, and not seen on real processes.

**Fix.** An address that refuses the connection is tried every 0.1 s while the round lasts.

**Test.** `TestSilentAddressDoesNotDelayJoinThroughRestartingNode`.
