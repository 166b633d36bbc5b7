# A takeover that spread the loss of a table

**Found by** a model's review of the [repair from former copies](former-copies.md). A VM restarted beside one replica that had lost its table, while both other
holders were away for over 30 s. Every lost block stayed unreadable after they returned.

**Cause.** The only bound on the stamps of those blocks was the replica's last batch, so the takeover sent them to the new members as part of that batch. The
returning holders lacked it, and could not be proven current.

**Fix.** The [undo log](undo-log.md) is stored outside the table, and has the blocks that each unacknowledged batch has changed. `ReadChanges` omits all others.

**Cost.** 16 bytes for each extent in flight, from cluster version 3.

**Test.** `TestFormerCopiesRepairBlocksAfterTakeoverFromDamagedReplica` and `TestDamagedReplicaSuppliesNoWrongValueAndOmitsNoChange`.

## The blocks of the batch in flight

Those still stayed unreadable. The takeover cannot tell whether the batch was acknowledged, so it keeps it, and the replica had lost its values.

**Fix.** The log also keeps what each unacknowledged batch has written: its entries, and the data of its writes in place (`replicastore/redo.go`). A replica repairs itself from
that, at the latest before it sends those batches. The loss of the index file or of the data files then costs no small write in flight, and the loss of the index no large one.

**Cost.** Three stored fields, from cluster version 3. Each small write is copied once more in memory, and a manifest has up to 12 MiB more per replica with writes in flight. The speed was not measured.

**Tests.** The first test above was marked as expected to fail for that block. `TestUndoLogRestoresWritesInFlightAfterLossOfTable` is new. The tests of a corrupt
batch now also destroy the journal key and the slots, because the replica would otherwise repair itself. Their variants with `losesOnlyTable`, and the tests in
`blockstore/table_loss_test.go`, keep the smaller fault and check the content of the disk.

## Open

The value is still lost if the damage hits the data of a write of a whole extent, or both the data and the journal key. The block then stays unreadable until the guest overwrites it,
although the returning holders have its earlier value. `TestFormerCopiesReplaceDestroyedWriteAfterTakeoverFromDamagedReplica` is marked as expected to fail.

| Option, not built | Why |
|---|---|
| Keep whole extents in the log too | Every large write would be journaled, and so written twice. |
| Write the earlier value back | It is right only if the returning holders were not rolled back, were members until the writer was fenced, and no device has read the new value. The leader can remove one of them before the fence, and a repair can make the new value readable for a time. Nothing stores either fact, and a mistake would turn a read error into old data. |

## A test that damaged the last write

`TestDamageOfOnlyReplicaIsReportedUntilItIsOverwritten` then failed in 101 of 2,518 runs, because its damage disappeared. In each of 81 inspected failures the block had its latest value again, which the undo log can restore
for the last write. The test now writes another block before the damage, with the same assertions, and passed 965 of 965 runs.
