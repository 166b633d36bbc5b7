# Intact copies that a merge could not use

**Found by** an independent test of the disks (a model), by simulation seed 9012976, and by a review of the replica lifecycle. In each case the VM was
`disk_lost`, and `evac vm recover` failed, although live hosts had every acknowledged write.

| Trigger | Cause |
|---|---|
| The on-demand holder pauses for 3.5 s before the spot holders' deadline | Its resync made the only staying copy unusable. |
| The tail holder pauses or gets a notice, and one host crashes | The leader began a resync on the merge source. |
| The tail holder gets a notice, and one host crashes | Its rank put it behind empty replicas, which waited for it. |
| The source crashes between the end of a copy and its promotion | A whole replica needed a source to promote itself. |
| Eight more removals, or a moved rebuild | A merge asked only `FormerHosts`. |
| All complete replicas are under notice | The only rebuild with the batches that a former copy lacks could be moved or removed. |
| The source has a batch that a takeover discarded | The whole merge was refused for the blocks of one batch. |
| The tail holder has restarted | Nothing ever verified it again. |

## Fix

A replica's use as a source depends only on its data (`blockstore/merge.go`). `State.GapStart` is the last batch as of which it had every block. A resync
changes a block only to a value with a later stamp, so the replica still supplies a subset of what its whole copy would have, and the checks of
the chain apply unchanged. Candidates are the former hosts, the rebuilding members, the target itself, and every agent once the disk is lost. No rank
defers a merge. A block that a discarded batch has overwritten on the only source becomes corrupt, but not before the disk is reported lost.

| Rejected | Why |
|---|---|
| A stricter guard before a resync | Any guard predicts which hosts survive. Three such guards had each been wrong. |
| Rank 0 for a tail holder alone | A rebuild beside two complete replicas has no such flag, and can be needed just as much. |
| Treating every later stamp at the source as discarded | The stamp of an absent or unreadable block is only a bound. The target must know the writer's last surviving batch. |

**Cost.** One stored field, written from cluster version 3. Before that, a resync that has skipped a batch is no source. A replica of a lost disk asks
every agent each 10 s. A resync whose gap no live member covers is still no source.

**Tests.** `resync_test.go` and `merge_test.go` in `blockstore`.
