# The status and the repair of a disk with one restarted holder

**Found by** [simulation seed 12020433](../testing/aimed-crashes.md). A model found the other two cases while it wrote the test.

| Symptom | Cause | Fix |
|---|---|---|
| The other holders were gone, and the VM stayed `pending` without `disk_lost`. | Any holder that answered kept the disk from being reported lost. | One that nothing confirms does so for 30 s. |
| The VM kept running without I/O, and its disk stayed at one copy for good. | Only a request of the writer could verify the holder, and a rebuild needs a trusted source. | The writer probes its last holder if that one is unverified. |
| The holder returned with a rebuild that was a batch ahead, and the disk stayed lost. | Only an attachment trusts that pair, and a lost disk gets none. | A disk is not lost if an attachment would find a head. |

Probing after every change of a holder's liveness was rejected: an idle writer would then remove replicas at the end of a short partition.

**Cost.** One request per attached disk when all its other holders are suspect.

**Tests.** `TestDiskWithOnlyOneRestartedHolderIsReportedLost`, `TestIdleWriterVerifiesLastHolderAfterItsRestart`, `TestLostDiskReturnsWithRebuildThatIsAheadOfRestartedHolder`.
