# Converting the disks of the first protocol

## Problem

The new protocol needs every copy to hold only committed values, with truthful holes. The first protocol's files hold more, and its record does not say what:

- A replica applies a batch before its acknowledgement, and a takeover may discard it. The record has no end of any writer's log.
- `State.Acknowledged` lags, because a probe raises it only in memory.
- Between `GapStart` and `First`, a resync has both copied blocks and blocks of discarded batches. `GapStart` itself may be a discarded batch.
- An attachment that never finished has a later stamp than batches which a later attachment has kept.
- Data of versions 1 and 2 has no undo log.

A merge by stamp keeps the later value, so one discarded value on any copy would spread to all. Package `conversion` has the rules; this entry has the reasons.

## Options

The options without a measurement were rejected by argument, before any code.

| Question | Option | Verdict |
|---|---|---|
| Who decides the batches in flight? | Each host alone: they become pending entries, and an ordinary takeover follows | The original design. Rejected. A merged batch has lost its intermediate values, so the entries cut from it are not truthful one by one. The log would have two writers after an unfinished attachment. Every replica would have to revert to `Acknowledged`, which version 2 cannot. Nothing would decide the entries of a former copy. |
| | Run the first protocol's takeover once, and convert a quiet disk | Rejected. It keeps the survey, the merged batches and the resync alive, which are what should be deleted. Former copies would still be undecided. |
| | The leader reads the frozen states, and commits a closed log | Built. No pending entry exists, and no host needs another to convert. |
| Where does the history end? | At the highest progress, as the first protocol chose | Rejected as the rule. That protocol copied the head before it served. A closed log with an end on one host leaves a hole over the whole disk on the others, so one crash would lose the disk. It remains the fallback when only one replica is known to be intact. |
| | At the highest `Acknowledged` | Wrong: it lags. |
| | At the second-lowest progress | Built. It survives one rollback, and with three answers two replicas have it. A replica without a gap is preferred even if it is further ahead, because only it has the exact values without an undo log. |
| What proves an older batch? | The replica's own `Acknowledged` | My first rule, and wrong. An attachment names its head as acknowledged. A rebuilding replica that is ahead confirms that head without storing it, and can later supply another end. The mutation `trust-head-of-attachment` shows it. |
| | Compare chains after dropping the empty batch of an attachment | Rejected. A resyncing replica with a discarded write would then be ahead of replicas that have served reads without it. Stamps are compared as they are. |
| | Commit points in the record, and the limit of four batches in flight | Built. A stamp alone proves the batch four before it, so at most four batches of any writer are in doubt. |
| What replaces a doubtful or absent block? | A damaged entry with a bound | Rejected. One source must prove the value up to the bound, so a former copy and a tail holder could not repair it together. |
| | The undo log's value, or a block that was never written, with a hole | Built. Dropping a valid copied block of a gap loses nothing: whoever fills the gap has that value or a later one. |
| How is it restartable? | One record for the whole replica | Rejected. A backed replica may change every entry page. |
| | Records of at most 256 extents, each with its holes | Built. The old state and the undo log stay until the last record. |

The conversion creates no file and copies no extent. It rewrites entry pages, and the few blocks that it takes from the undo log. It reads the entry pages of the extents
written after the proven prefix, which for an unfinished rebuild is all of them. The only old file is the former image, which is removed after the last record.
A resync that was interrupted starts its gap again, since its progress was only in memory.

## Results

| Check | Result |
|---|---|
| The model in `test/models/diskconversion`, which calls the real rules | Four searches of 8,497 to 15,906 stored states have no violation. Each of 8 mutations has a counterexample. Two had none within my first bounds: `trust-head-of-attachment` was found with two takeovers, two removals and two additions. The searches of `-long` did not finish within 400 s on a busy machine. |
| A power loss at every write of `ConvertToCopy`, with torn sectors, 30 seeds | Each resumed conversion proves the same blocks. |
| The first protocol under random faults, a power loss of all hosts, and a conversion under further power losses | 500 seeds gave no wrong block. A third of them destroy a recorded replica's host, and a third roll a host back. 211 had a former copy, 78 an unfinished rebuild and 20 a resync, but only 3 a tail holder and 4 a backed replica, so the test now provokes those. |
| The same test, with provoked rebuilds | 400 seeds gave no wrong block: 289 had a former copy, 104 a tail holder, 144 an unfinished rebuild, 35 a resync and 29 a backed replica. A converter that keeps every uncommitted value failed only 2 of 60 seeds, so the model and the engine's test carry that rule. |
| The same states, stored by the code of release 5e8de8cd at cluster versions 2 and 3 | 240 states gave no wrong block. They were not kept. |
| The eleven recorded clusters of versions 1 to 3 in `test/upgrade` | Every block of every disk has its acknowledged value. With the real programs, the two with an object store also restore every snapshot and image. |
| Whole agents of release 5e8de8cd in its own simulation, with a power loss of all hosts at random times, mostly just after a change of a disk's record | 355 states with 1,175 disks gave no wrong block. 244 had a former copy, 139 an unfinished rebuild, 28 a tail holder, 12 a backed replica and 8 a forced recovery. 344 returned to three complete replicas. Ten are fixtures in `test/upgrade`. |

13 of the 500 seeds, 65 of the 400 and 7 of the 240 states stayed unavailable, although the files had every acknowledged block. All had lost a host for good, and the first protocol could
not serve the same files either. In the eight that I read, one restarted replica was left that could have every write, and nothing rules out its rollback. The test accepts
an unavailable disk only after a destroyed or rolled-back host, and only if the first protocol fails on the same files.

The 11 remaining states of the whole agents are unavailable under the first protocol too, disk for disk. In ten the disk's Raft group has no majority. In one, a replica of two was erased just before the
power loss. No rule can shrink that share: the one restarted replica that is left looks exactly like a rollback. An operator's forced recovery opens it.

## States that are not converted

Their files and their record stay as they are. Only a [forced recovery](../recovery/branches-of-a-log.md) opens them.

| State | What happens |
|---|---|
| One replica answers, another recorded one is silent, and the record has no final stamp | The disk is reported as lost until a second answers. The first protocol waits in the same way. |
| The copies that answer leave an interval of the history uncovered | The same, after asking every agent. |
| An unlisted copy that may be a fork: it has another lineage, the record marks it, or it is over 512 epochs old and has no commit point | It is reported as forked, and an operator can name or delete it. This includes harmless former copies from before a recovery. |
| A copy with an acknowledged batch after the end, which takes two rollbacks without evidence | It leaves the record, and is reported as forked. |
| A replica on a full or read-only volume | Its report counts, but it supplies no block until it can write. |
| Files that no manifest names, and replicas whose group is unknown | They stay quarantined. |

## A revoked host with an unconverted replica

A fill reads only converted copies, so an undecided disk ended with the notice of its last holder.

| Option | Verdict |
|---|---|
| Let the notice decide the end, as an operator's recovery would | Rejected. A lone replica may be a rollback, and the disk would serve old data without anybody's consent. |
| Convert the replica by its own proofs, and fill from it | Rejected. Up to four batches that may be acknowledged are unproven, and cannot become pending entries (see above). |
| Copy its files | Rejected. The latest batches are only in the host's shared journal until a table commit, which a full volume cannot make. |
| Duplicate it block by block, with its stamps and its state | Built, in `move.go`. The duplicate gives the same report, so `Decide`, its model and the recovery need no new rule. |

- The duplicate **replaces** the original in the record, because two reports of one replica would confirm each other. The original stays as an unlisted copy.
- A high-water mark does not move. A replica that its mark exposes is duplicated too, but the duplicate stays unlisted.
- An unfinished duplicate has `State.IsArriving`, gives no report, and is deleted. My first sketch gave it an empty state. A decision could then have listed it
  as a harmless empty copy, and it would have become a listed copy of a fork when its last record arrived.
- The undo log does not move. If the decision later excludes the duplicate's last batches, their blocks are holes, as with data of version 2. They are lost only if
  no other copy has their earlier values.
- Like every last copy, the move needs a majority of the disk's group. Without a current record, the target might be an erased holder, and vote beside the original.

`TestRandomStatesConvertAfterAMoveOfEveryReplica` revokes each holder of a recorded state in turn, and then converts the duplicates under power losses.

## Values that the conversion does not use

- The former image, and the written values in the undo log. They can repair a block that is corrupt on every replica.
- The commit points of hosts that were silent at the decision. A late copy may therefore lose up to four batches to holes, or all its unproven blocks if it ends
  with two unproven attachments. Both are filled from the others.
- A suspended checkpoint, which `repair` does not read. A backed replica that a recovery has adopted then has holes until another recovery proves the checkpoint.

## Remaining risks

- With two answers that differ, the end is on one host until the other has filled it. A loss of that host within that time makes the disk unavailable, even if the third returns.
- Two rollbacks that lose only batches in flight, and leave no high-water mark, lose those batches. The first protocol kept them if the third replica answered.
- A recorded replica that is rebuilding, and has the chain of an independent recovery with the same epochs, is taken for a part of the history.
- A record with one replica and no former host that answers allows a log of one member until the leader has added a second.
- An unacknowledged discard of whole extents is reverted through the journal, up to the undo log's 16 GiB.
- Nothing converts back. The first protocol rejects a converted record.

## A forced recovery from an unfinished resync

The forced recovery had run on four random states. On 32 it never ended for two, whose only source was a tail holder in a resync. The conversion had replaced the blocks
that the resync had copied by zeros, with a hole from the start of the history, because another copy would have them. None did, and the recovery gives up only the writes after
`LostAfter`. The source of a partial merge now keeps every value after that stamp. Donors do not: one without a later write rejoins, and a discarded value would then differ between replicas.
All 256 runs of those states passed afterwards.
