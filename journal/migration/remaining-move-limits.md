# Limits of moves that stay

Earlier runs recorded these. None loses an acknowledged write or lets two instances act. A model reviewed each against the promises.

| Observation | Why it stays |
|---|---|
| A notice of 20 s keeps a third of the VMs live in `notice-curve`, and one of 30 s half of them with holders on network disks | The memory does not fit the links or the holders' disks in that time, or only with an ideal order of loads. The others restart with an event, as promised for a missed deadline. Saving more needs [lazy loading](../backups/lazy-loading.md) or one plan for all sources. |
| Repairs that fill a holder drop its standby copies | Disk copies protect acknowledged writes, and standby copies only shorten a move. |
| A post-copy waited 44 s behind a last copy | For the same reason. The guest's page faults are never delayed; only its remaining pages are. |
| The link estimator misreads small policers, and a collapse on a busy machine | It cannot tell a queue from a wait for a processor. No broken promise was shown for these. No further fix was tried. |
| `filled-disks` at scales of 1/1536 and below pauses over 200 ms | Pages do not shrink with the scale, so a few dozen take that long on a link of under 1 MB/s. It has no marked test: the simulation's pauses stay under 3 ms down to 50 kB/s, and two migrations of a small drill at 2 Mbit/s paused at most 115 ms. |
| Linux guests have gaps of up to a second | Without KVM, QEMU [translates their code again](../guests/qemu-migration.md) on the target, as it does without evac. That explains about 100 ms; the longer gaps were not traced, and have no repeatable test. |
| Pauses over 200 ms on two vCPUs beside rebuilds, and single misses on loaded machines | These runs preceded the [weights and the bulk budget](../performance/cpu-shortage.md#a-budget-per-host-and-a-weight-per-guest), and were not repeated. |

At 529761b, on 32 cores that other tests kept at a load average of 30 to 180, the longest pause was 142 ms in `postcopy-busy-cpus`, 197 in `hot-writers`,
134 in `capacity` and **241** in `missed-deadline`, in one run each.
