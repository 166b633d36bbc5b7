# No last resort after an unfinished copy of a tail

**Found by** an independent test of the disks (a model), on real processes. The last complete replica crashed, and the tail holder's notice was too short for its 24 MiB
of later writes. `evac vm recover --accept-data-loss` failed. Before former holders could [copy a tail](../disks/tail-copy.md), it lost only those writes.

**Cause.** The copy opens a gap in the former holder. Each of its blocks then has its old or its new value, but together they are the image of no batch, and
`findFormerCopy` accepts only such an image.

**Partial fix.** While a replica has an unfilled gap, it appends each value that it is about to replace to a file beside it (`replicastore/former_image.go`). That covers every resync,
and not only a tail. The last resort writes those values back. It first widens the gap to all batches, so a crash in between leaves a state that claims nothing, and the
command can be repeated. Only last resorts read the file, so it has no sync and no part in the journal. A block without a saved value becomes corrupt.

**Still open.** An attempt to copy a tail also tells its receiver of later acknowledged batches, and the command refuses a copy that is known to lack one. The fix therefore helps only if
the gap has no such batch, and not in the reported case. Ignoring that knowledge recovered the disk, but [broke a promise](adoption-of-outdated-copy.md). What remains is a separate
consent to a proven loss, which is not built. The saved values stay on the host.

**Failed attempt.** Removing those members from the set failed in 2 of 10 runs, because the leader added them again with their batches.

| Rejected, not built | Why |
|---|---|
| Keep the tail from the former holder | It loses acknowledged writes although the notice is long enough. |
| Adopt the mixed copy | The guest gets a state that no crash can produce. |
| Keep whole extents | A tail of scattered blocks would write 128 times its size during a notice. |
| Extend the undo log | It is held in memory and rewritten with every manifest. |

**Cost.** One more read and buffered write of each replaced block, up to 512 MiB per resync. That bound keeps the last resort from costing a notice more than seconds.
Beyond it, replaced blocks fail to read after the recovery. One file and one request, from cluster version 3.

**Tests.** `TestOperatorRestoresFormerImageAfterUnacknowledgedGap`, `TestUnfinishedResyncReturnsToFormerImage`. `TestOperatorRestoresFormerCopyAfterUnfinishedTailCopy` is marked as expected to fail.

## Later

`recovery-after-unfinished-tail-copy` is closed: `--source HOST` is the separate consent. See [collect, plan, apply](collect-plan-apply.md).
