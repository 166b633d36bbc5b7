# The documented stop of a cluster shrank every group

**Found by** an independent test of the operator's procedures (a model). It sent six agents SIGTERM twice, 3 s apart, and started five.
No VM and no catalog shard came back, although they do after a power cut.

**Cause.** An agent drained if two others stayed, and counted as staying those that had the same signal and only waited for their turn.
Four of six drained, and every group was left with three voters, among them the same two hosts.

**Fix.** An agent announces its exit, waits 1 s for the signals of the same command, and counts the others. While others exit too and fewer than five
stay, it waits up to 30 s for the second signal. If all exit, they then take turns so that five stay, or all but one.

| Rejected | Why |
|---|---|
| Another signal or command for a stop | The documented procedure would stay unsafe. |
| Never drain while all agents exit | A restart of all units at once looks the same, and would lose every guest instead of rolling. |
| Let exiting hosts keep their votes | The VMs on the last two hosts would have no majority. |

**Cost.** Every drain on SIGTERM starts 1 s later, and up to 30 s later if several agents of a small cluster exit together. A notice ends both waits.
With exactly five hosts, a second signal that comes after 30 s can still find groups of four.

**Test.** `TestStoppedClusterStartsWithoutOneHost`.
