# Suspected losses, and what the survivors can prove

**Found by** readings of the journal and of the limits (models). None had a failing run on the real programs.

## A write on one lasting copy

| Suspicion | Finding |
|---|---|
| A writer that has not received the record with an added replica commits on one member. | That needs a disk with one replica, all of whose data is on that host until the fill ends. Nothing relies on the new one earlier: it counts as complete only as a member, and justifies a deletion only with the later writes. The window is that of a disk to which nothing has been added yet. |
| An acknowledged entry is pending for up to 1 s, so replicas outside the log lack it. | A pending entry is synced on every member, and a takeover reads it from any one. Leaving members [pass it on](answers-that-outlast-a-member.md). It ends only if all members crash, which are at least two. A replica that had each write at its acknowledgement would be a member. |

Both were first listed under the limit that crashes can outpace repair. **They are open again,** after a review (a model): the findings describe the protocol, and show no impossibility.
A writer could wait for each added or staying replica before it acknowledges, at a cost in latency and availability.

## A bypass that only the lost hosts knew of

Take a disk with the members A, B and C, and a recovery in which only C survives, without a restart. Compare two histories:

1. All other hosts of the disk and of its group end at one moment.
2. C is partitioned at that moment. The others remove it from the log, acknowledge more writes, and then end.

C has the same files, memory and messages in both. The same holds for two survivors, if the lost majority has added a replica. So a rule either accepts both, or refuses every recovery
of a group without a majority, which is the purpose of that command. The command's confirmation says that writes which only the lost hosts stored are gone.
Any survivor that has seen the bypass, in a record, a catalog summary, a checkpoint, a later write or an [entry mark](entry-marks.md) of a later log, makes the recovery refuse.

**This is open too.** The proof shows only that the lost writes cannot be noticed, and not that the recovery must take C for current. It could require `--source` whenever the lost hosts
could have bypassed the survivors, as it does for other unproven copies. That would make many recoveries ask, which is a cost. No fix was built.

## A bad sector that blocks a release

It was listed as a limit, because nothing tells a bad sector from a device that will answer again. **It is open:** that shows only that a release risks the block. The host could be released just
before its deadline or with the operator's consent, and the block be reported as lost. No fix was built.

## A lone replica of format version 3

**This one is fixed.** The conversion and the recovery accepted one replica if the other listed hosts had answered that theirs were gone. If that one was a rollback, they served old data.
Both now ask one function, which accepts it only if the record lists no other complete replica. Otherwise the disk waits for `--source`.
`TestLoneUnconvertedReplicaIsProvenOnlyIfItHadNoPeer` is new, and the row of `TestDecide` that expected the old result now expects the refusal.

## The end of a conversion

**These two are open,** and no fix was built. If the replicas differ by batches in flight, the highest end survives two rollbacks and is on one host, and the second-lowest is on two
and does not. With two answers only the highest is safe. The rule prefers the case of one crash, so exchanging the ends would only exchange the bugs.

A fix must first copy the missing batches to a second unconverted replica, in one journal record, and then decide again. That needs a write path for the old format and a change of its model.
It would also cover a moved replica without an undo log: its last batches are excluded only if another whole replica has the end, so their earlier values are lost only with that host.

## The seeds that leave a disk unavailable

About 750 seeds from 500,001 on ran before these fixes, and left 4 disks unavailable: 2 without some block, 1 with one restarted member of three, and 1 failed seed with one lost entry.
About 1,230 from 600,001 on ran after them, and left 3: 2 without some block, and 1 without both members. Each had two or three destructive faults. Both series were ended early, and are too short to compare.
With the [earlier ones](fault-seeds.md), these states occur:

| State | Cause | Now |
|---|---|---|
| A block is on no host | Two or three destroyed, corrupted or rolled-back hosts had its only values. | The limit that crashes can outpace repair, or the open bug of a write on one lasting copy. |
| One restarted member of two is left | The commit limit had ended. | [Fixed](limit-for-every-log-of-two.md). The check no longer excuses it after one destructive fault. |
| One restarted member beside an erased or rolled-back one | The latter could not answer. | [Fixed](entry-marks.md), unless its marks are gone too. |
| One restarted member of three is left | It [equals a rollback](answers-that-outlast-a-member.md#why-a-lone-restarted-member-needs-an-operator). | Open. A permanent commit limit would fix it. |
| The lost writes were overwritten or never acknowledged | Nothing said which blocks they had changed. | [Fixed](summaries-of-lost-writes.md) for recent writes of a log of two, and otherwise still a failed seed. |
| Both members of two are destroyed, and another replica has every write | No member has fenced the old writer, which may still read from them behind a partition. | Open. Reads that the record confirms would fix it, and would make them depend on its majority. |

The 43 seeds of the earlier series were not replayed, because a seed does not fix the order of goroutines.
