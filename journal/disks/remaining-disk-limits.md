# Disk faults that remain

A model went through the losses and waits that earlier reviews had listed.

## Bugs that were left open

The [undo log](undo-log.md) has since fixed the first and the third, and [most of the second](takeover-from-damaged-replica.md).

| Bug | Attempt | What a fix needs |
|---|---|---|
| A takeover leaves one complete replica, and discards a write that only the removed holder had. If that replica is lost before it has been copied, the write's blocks are corrupt. | The takeover kept its second-last complete replica until another was complete. The VM then stayed down for the whole rebuild whenever two holders were away, and two tests of restarts failed. | The earlier values of unacknowledged writes, stored on each replica. Serving the discarded value is right only if the guest has not read the block, which nothing stores. |
| A takeover keeps the last write of a replica that has lost its table, while both other holders are away for over 30 s. Their copies then cannot be proven current. The same holds if the tail holder is away that long. | The wait for those holders had no timeout. The VM then stayed down without being reported lost, although most of its disk was intact. | A record of the blocks that the batches in flight wrote, outside the table. |
| The store loses an object after two attachments beside only backed replicas. The second device does not repeat the [discarded write](discarded-writes.md). | None was built. | The second device must know the first one's head, and that no block was read. A read normally stores its block on a replica, but may fail to. |

A block that the guest has *read* since such a takeover was listed as lost too. It is not: the replica that served it stores it, as
`TestBlockThatWasReadSinceTakeoverOutlastsItsObject` shows. If that replica is lost as well, no host has the value.

## No fix is possible

| Case | Why |
|---|---|
| The only holder of the last write is damaged, and the only other one has restarted | The files equal those after a rollback of an acknowledged write; see [former copies](former-copies.md#a-single-lagging-replica). Serving them unasked could return old data. `evac vm recover` loses nothing. |
| An object is damaged, and the last full replica must leave before the fetch has found that | The links could not carry the disk in time; see [the last full replica](last-full-replica.md). |
| Two waves and a crash outrun a disk's second copy | The same. `repeated-waves` with seed 802, which once lost a disk, lost none in one run at scale 4096 on a shared machine. That run failed its convergence check, because a fourth copy for a better zone was still running after 600 s. |
| Several holders start on old data directories, and no host that knows better answers | Every file equals that after a power loss, which must not need an operator. |
| Files without a manifest have no valid description, or are of format 1 | Nothing tells a half-rebuilt replica from a sparse one, whose missing blocks read as zeros; see [salvage](../recovery/replica-salvage.md). |

## No promise is broken

| Case | Why |
|---|---|
| Snapshots of `disks` on several holders lack only the last second before a crash | The promise covers crashes, not an operator who puts back several volumes. One such snapshot is always detected. |
| A damaged manifest stops the agent | That is one crashed host, and nothing is changed. Starting anyway would report its replicas as missing, which lets them be discarded without a copy count. |
| The rebuild of a discarded or backed disk takes 9 s per TiB | Without an object store, a disk is admitted only if the link could carry all of it, which takes a hundred times as long at 10 Gbit/s. With one, this [limit](../../docs/disks.md#checkpoints) is documented. |
