# Repair from replicas that have left the set

## Problem

Four of 11,100 [random seeds](../testing/simulation-removals.md) lost acknowledged blocks. One holder was damaged, and the two others were
slow, cut off or restarting. A removed replica already offered a repair before its deletion, so the first guess, a missing
offer, was wrong. The offers ran and repaired nothing.

A replica that loses an entry page or a table chunk also loses its stamps. It keeps only an upper bound, which is usually its last
batch. A source must have reached that bound, or it might serve an old value. The intact replicas lacked exactly the batch that
was in flight when they failed. The tail holder, which got that batch from the writer, could have proven them current. But rebuilds and
takeovers first fetched it from the damaged replica, where it appears to have written every lost block. That gave all
replicas the same useless bound, and an offer that repaired nothing then counted as evidence for a deletion.

## Options

The rejected ones were not built.

| Option | Verdict |
|---|---|
| Only keep former copies while there is damage | The bytes survive, but nothing can ever serve them. |
| Take any intact value from a former copy | Serves old data whenever the missed batch did write the block. |
| Catch up only to the source's acknowledged batch | A new replica could then have progress without every acknowledged batch. Merges and the rollback check rely on the opposite. |
| Keep the lowest bound alive | Chosen. |

## Rules

- A batch with corrupt blocks is a last resort. A rebuild tries the other sources, the writer and a merge. A takeover waits for a
  silent replica or a tail holder.
- A rebuild asks the former hosts before it gives up a block, and a tail holder gives up first. The record keeps those hosts until
  they have answered or are gone, and a read waits for them.
- A block that is copied as corrupt keeps the lowest bound, so a former copy still repairs it after all holders were replaced.
- A former copy with an unproven value is not deleted. Only a second copy may overwrite it, because without one the guest cannot even
  overwrite the damage.
- While the tail holder is silent or leaving, the source reads its changed extents before the last former copy is resynchronized.
- If the most advanced replica is damaged, the lagging ones are trusted without it, and it is replaced. They must confirm each other, or
  have kept running. The first version also trusted a single one that had reached its [witness](volume-snapshots.md), and served old
  data when that host's whole directory had been rolled back by one batch.
- A source whose last batch is the first of an unfinished takeover counts only up to that takeover's head. Its stamp exceeds
  those of the batches that it lacks, so the first version repaired a block with its old value.
- A damaged replica that is behind is replaced too, if no writer follows. The others may have overwritten the value that it needs. The
  first version missed this, which 1 of 2,536 seeds showed.

Each wait ends after the 30 s at which a silent disk counts as lost. A rebuild stops sooner if the deadline of its sources requires it.

## Found on the way

| Symptom | Cause | Fix |
|---|---|---|
| A VM restarted with `disk is lost` two seconds before a merge. | A missing last replica counted at once, a silent one after 30 s. | A rebuilding replica gets the same time. |
| A disk was lost beside two intact former copies and their tail. | After a takeover nothing showed that their last batches had survived it. | A rebuilding replica records the last batch of four earlier writers. A field in the record would cost each takeover a commit. |
| A snapshot of the only complete replica was never merged with its tail, even by an operator. | The witness marked the survey as incomplete. The package's tests ran without a witness. | The tail holder counts if it is verified or has reached that witness. |
| A block was never repaired, and a unit test then read old data. | A replay without its table skipped the records of a resync, whose conditions name the lost stamps and digests. | A copied block replaces any bound that is not later. A skipped row makes the blocks that it replaced corrupt. |
| A takeover never ended. | It attached again only if *every* complete replica had rejected its head, and one had crashed. | One rejection suffices if no other replica can accept. |
| A full host reported more than its capacity. | Orphans were charged their metadata, and replicas are not. | Orphans take at most the remaining capacity. Admission is unchanged. |

## Limits

These follow from the code. The first has a [test](remaining-disk-limits.md). Each needs damage, a recent write to that extent and the absence of both other
holders. The blocks then fail to read. The [undo log](undo-log.md) has since ended the second, and narrowed the first. [Saved values](absent-tail-holder.md) cover the third.

- The writer is gone too, and the absence lasts more than 30 s.
- On the former copy, the block was overwritten by a batch that a takeover has discarded.
- The tail holder is gone for more than 30 s, and the last former copy is needed as the second one.

## A single lagging replica

Distrusting the witness had a cost, which the log of seed 806592 showed. Of two recorded replicas, one was a batch ahead and lost its
table. The other had restarted, and the writer was gone. Nothing distinguishes that from a rollback, so the takeover copied the corrupt
batch over the last intact blocks. Now the lagging replica is neither written nor discarded. After 30 s the disk is reported lost,
until another replica or an operator confirms it.

Three of about 28,000 seeds then failed, because they expected such a disk to return unaided. I looked for a rule that would allow it, and there is
none. In 4043341 the shifted index file had taken the journal's key, so the value of the last batch was gone. Had the lagging replica acknowledged
that batch and then been rolled back, all files would be the same, and serving it would return old data. The simulation now recognizes this state from
the files alone, requires the report of a lost disk, calls `vm recover`, and still expects every acknowledged write.

That exposed a real bug. A new replica had appended the corrupt batch after its wait of 30 s. Only a takeover undoes a batch, so the disk of a
stopped VM kept two complete copies for good. Discarding the replicas that are ahead at the recovery was tried first, and left one copy: they returned with the
same batch. A rebuild now waits for a lagging replica without a timeout, unless its sources have a deadline. 100 repeats of the episode passed, 36 with an operator.

[Built later](takeover-from-damaged-replica.md): storing outside the table which blocks the unacknowledged batches wrote. Only those are then in doubt.
