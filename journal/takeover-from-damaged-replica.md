# A takeover that spread the loss of a table

**Found by** a model's review of the [repair from former copies](former-copies.md). A VM restarted beside one replica that had lost its table, while both other
holders were away for over 30 s. Every lost block stayed unreadable after they returned.

**Cause.** The only bound on the stamps of those blocks was the replica's last batch, so the takeover sent them to the new members as part of that batch. The
returning holders lacked it, and could not be proven current.

**Fix.** The [undo log](undo-log.md) is stored outside the table, and has the blocks that each unacknowledged batch has changed. `ReadChanges` omits all others.

**Cost.** 16 bytes for each extent in flight, from cluster version 3.

**Test.** `TestFormerCopiesRepairBlocksAfterTakeoverFromDamagedReplica` and `TestDamagedReplicaSuppliesNoWrongValueAndOmitsNoChange`.

## Open

The blocks that the batch in flight did write stay unreadable until the guest overwrites them. The takeover cannot tell whether that batch was acknowledged, so
it keeps it, and its value is lost. The earlier value is right only if the returning holders were not rolled back, were members when the batch was sent, and no
device has read the new value. Nothing stores the last two facts. The first test marks this part as expected to fail.
