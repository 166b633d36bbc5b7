# A rolling upgrade between two real binaries

The tests mix versions inside one binary. An earlier run with the release was checked only in part, and left 120 connection resets unexplained. Its record was not kept, so a model repeated it.

Nine agents in three zones, two gateways and an object store ran in network namespaces, with five voters and eight process guests. Other work kept the load average of the machine's 32 vCPUs
mostly between 90 and 400. Clients wrote, read, migrated, stopped, restarted, created, deleted and took snapshots throughout.

| Minute | Step |
|---|---|
| 0 | The cluster runs 6ef76d0, which writes two snapshots and two images. |
| 2 to 4 | Each node is upgraded to 529761b as [documented](../../docs/upgrades.md), in 4 to 16 s. |
| 6 to 7 | One agent is downgraded, receives two VMs, and is upgraded again. That restarts the hour. |
| 67 | The cluster version becomes 3, within 3 s of the announced time. |
| 68 to 74 | A power loss of all agents, a crash, notices to a whole zone, and four minutes of random pauses, kills, partitions and short notices. |

The checker of the [independent check](../../docs/verification.md) read all 1,908,454 records, unchanged, and found no violation. They include 413,999 acknowledged writes, 298,454 reads, 850 exported snapshots,
294 live migrations and 17,834 events. Snapshots and clones of images from every stage were compared at each later one: 57 exports, all equal.

Each of the 5,060 connection resets belongs to a guest that had ended for one of these reasons, and followed that request or fault. The upgrade, the downgrade and the new version caused none.

| End of the guest | Guests | Resets |
|---|---|---|
| A client's `StopVM` | 187 | 3,062 |
| A client's `RestartVM` | 113 | 1,857 |
| The power loss | 7 | 119 |
| The crash of its host | 1 | 10 |
| An isolation of its host for 40 s | 1 | 12 |

Three of 244 replies across a cutover took over 200 ms: 371 and 1,264 ms during the upgrade, and 240 ms later. The median was 9 ms. Writes of two VMs waited over 6 s without a fault, at a load average near 300.
Neither was traced. A power loss in this setup keeps unsynced data, and the run has none of the changes after 529761b.
