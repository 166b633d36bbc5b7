# The simulation rejected a restart after a lost disk

**Found by** seed 14002860 of the random simulation at a1fa090: "the VM restarted although no fault affected its hosts".

**Cause.** The check was wrong. A recovery episode crashed the hosts of both complete replicas of a disk, while the VM's groups kept their majorities. The disk was reported lost
30.1 s after the second crash, [as documented](../../docs/disks.md#lost-disks), and the guest ended. The check allowed a restart only for a VM without a majority.

**Fix.** It also allows one if all complete replicas were on stopped hosts at the recovery, and the guest ends while the disk is reported lost.
A first version needed only the former, and would have accepted any restart of such a VM.

**Tests.** `TestOracleAcceptsRestartAfterDiskIsLostWithItsHolders` and `TestOracleReportsRestartBeforeDiskIsReportedLost`. The seed passes, but the change alters its schedule, and no disk is then lost.
