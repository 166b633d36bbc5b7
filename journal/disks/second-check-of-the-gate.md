# A second independent check of the disk protocol

## Problem

[The first check](independent-check-of-the-gate.md) had found nine defects, and their fixes had added rules. The log was to replace the first protocol, whose code would then be deleted.
A model that wrote none of the protocol checked it again, in about an hour. It changed no product code.

**Result: no run returned a wrong value, and no loss within the guarantees is known.** Six defects were found and fixed. The open cases are listed below.

## The promises

| Promise | Source | Checked by |
|---|---|---|
| An acknowledged write survives any revocations and one crash per disk, also beside pauses and partitions. | The requirements | Enforced deadlines; the real programs |
| It survives a power loss of every host. | [Guarantees](../../docs/guarantees.md) | Loop devices that drop unsynced data |
| A restarted VM has every acknowledged write, and a stale owner cannot write. | The requirements | The real programs |
| No old data is served after any crashes and one rollback. | Package `diskprotocol` | The profiles `open-log` and `damage` |
| A removal leaves two copies of each write. | Guarantees | The simulation's oracle |
| A recovery keeps every write that a running host has. | Guarantees | A recovery after each failed seed, which must refuse or lose nothing |
| A snapshot is the disk as of one write. | Guarantees | Exports under load in the real programs |
| The released format converts. | [Upgrades](../../docs/upgrades.md) | The released binaries; the first protocol in one process |

## Method

`TestRandomFaults` lets a revoked host outlive its deadline unless the seed has a destructive fault to spend. It therefore cannot see a repair that never happens, which was the cause of several earlier losses.
`TestDiskOutlastsEnforcedDeadlines` in `diskservice` ends each revoked host on time. A guest reads and writes in the background, restarts and migrates. A fault selects its host by role, such as
the newest replica, and can follow a change of the writer, the members or the replicas by a millisecond. Each failed script ran again under the first protocol.

```sh
go test ./internal/disk/diskservice -run EnforcedDeadlines -search-profile partitions -search-seed-count 200
```

Two versions of that test proved less than they seemed to:

- The first guest overwrote the whole disk in 40 s, so a run passed although every fill was paused. It now spares some blocks and writes others once. `TestDeadlineRunReportsMissedDeadline` is that run. About 700 seeds before the change are not counted below.
- The first profile `open-log` passed its seeds, but a coverage report showed that 25 of them never called `PreserveLog`, its subject. It now begins with a log that cannot be closed.

## Defects

Three of the six came from reading one rule and writing its script. The random profiles that stay within the guarantees found none.

| Faults | Cause | First protocol | Found by |
|---|---|---|---|
| Two members get a notice, the writer is cut from the spares, and the third member crashes at the deadline. | `mayCommit` acknowledged writes with one lasting copy up to the deadline. | Lost the disk | Reading |
| All holders get a notice, and the receivers cannot reach them. Another host could. | The leader counted a blocked fill as a usable replica. | Lost the disk | Reading |
| Nine receivers get notices in turn. | They filled the list of 12 replicas, so no staying host was added. | Lost it in the simplest script, and kept it in three others | Reading, then `chain` |
| A member with a pending entry returns under a new host ID, beside a stalled member. | `HasLaterWrites` trusted the stalled one, which the writer then removed. The deletion left one copy. | Passed | Seed 7029 of the simulation |
| Two holders get a notice, an object of the checkpoint is damaged, and the third holder crashes. | The revoked hosts deleted their full copies within seconds, beside one full and two backed ones. | Lost the disk | `store` |
| The same faults, but one object keeps failing beside a readable one. | Each successful read ended the count of the store's failure time, so the receivers never asked the full replica. | Passed | `store` |

Seed 50002 of the simulation reported a deletion beside one copy, wrongly. A leaving uploader had failed to commit its manifest, and another had committed one of the same version. The oracle's
`OpenLatestStored` chose the older of the two. A rebuild with more output changed the schedule and passed, so the cause came from a debugger on the original binary.

## Open

| Case | Faults | First protocol |
|---|---|---|
| The disk was lost, until [the replica moved unconverted](conversion.md#a-revoked-host-with-an-unconverted-replica). | A crash leaves one recorded replica just before an upgrade, and its host is then revoked. The conversion waits for a second report, and an unconverted copy is not copied. | Lost it too, after a power loss in place of the upgrade |
| The disk is lost. | The guest writes about as fast as the link, or the links barely suffice, while receivers are revoked in turn. | Lost it in most of those scripts |
| The disk waits for `evac vm recover`, which loses nothing. That is [a limit](answers-that-outlast-a-member.md#why-a-lone-restarted-member-needs-an-operator). | Two holders are lost, erased or rolled back beside a restarted one. | Continued by itself in 14 of 1,100 seeds of `damage` and 1 of 440 of `open-log`. The reverse was not counted. |

A recovery also names an empty replica of a lost disk as its "best copy", if the leader has added that after the loss.

## Runs

The script of each failure was read. It is one of the cases above, left no host that could take the disk, or destroyed more than one copy.

| Profile | Faults | Seeds | Wrong values | Unavailable |
|---|---|---|---|---|
| `partitions` | Notices, one crash, short faults, long partitions and full volumes | 450 earlier, 200 after five of the fixes | 0 | 0 |
| `shortage` | Also short notices, notices to all hosts and late replacements | 200 | 0 | 13 |
| `chain` | Receivers are revoked in turn on slow links | 90 before the fix, and again after it | 0 | 10; 6 |
| `damage` | Up to two holders lose their files | 1,100 | 0 | 35 |
| `open-log` | A log that cannot be closed, notices and a rollback | 440 | 0 | 5 |
| `store` | A damaged or failing store, notices and a crash | 350, and 25 after the last fix | 0 | 2; 0 |
| Conversion | `short-faults` under the first protocol, with an upgrade at a random step | 260 | 0 | 6, as after a power loss under the first protocol. In two the script had destroyed a voter of three. |

The least link rate that saves a disk within a notice of two minutes, in KiB/s. Each cell is one bisection with steps of 5 to 8%, in simulated time.

| Data and faults | First protocol | Log |
|---|---|---|
| 12 MiB, notices to all holders | 125 | 131 |
| The same beside a guest that writes | 150 | 142 |
| The same without it, and the first receiver crashes after 60 s; after 119 s | 128; 136 | 135; 128 |
| The receivers get notices after 40 s | 183 | 142 |
| One holder crashes, and two get notices | 131 | 131 |
| 8 of the 12 MiB are in a checkpoint | 64 | 64 |
| Eight disks, notices to three hosts | 75 | 75 |
| The same, and a holder crashes after 30 s | 81 | **94** |
| The same, and the receivers get notices after 40 s | 94 | 94 |

The real programs ran at a load average of 50 to 220 on 32 cores. Every client recorded its requests and replies.

| Run | Code | Object store | Checks of durability, or acknowledged writes | Violations |
|---|---|---|---|---|
| `disk_faults.sh`: ten aimed faults, three of them power losses | Before the last fixes | No; yes | 24,297; 38,106 | 0; 0 |
| Nine hosts and 12 VMs under waves, faults in migrations, restarts and partitions | Before the fixes | No | 61,870 | 0 |
| The released binaries, upgraded in the middle of a fault; four runs | Before the fixes | Two with one | Not summed | None of a disk |
| Nine hosts, starved of CPU time at a load average of 220 | After five fixes | Yes | 3,775 | None of durability. 71 stalls, and copies still missing after 166 s. |
| The same seed on six reserved cores | After five fixes | Yes | 47,628 | 0 |
| `disk_faults.sh`: four aimed faults, two of them power losses | After five fixes | No; yes | 15,703; 17,596 | 0; 0 |

The real programs did not run after the sixth fix. "After five fixes" includes the deletion of the first protocol.
In the upgrade one second after a crash, the two VMs of the crashed host restarted only after 65 s, which the checker reported. The cause was not examined.
Two longer campaigns were killed at their timeout before their final reads, and are not counted.

## Successors

The successors that the first check had found weaker were compared with its list again, by reading. [Five differences](successors-of-the-old-tests.md#after-the-independent-comparison) were listed, and three more were then removed:
`NoticeToAllHoldersMovesDiskWithoutStall` wrote one block and checked the record instead of the files, `DamagedCheckpointReplacesNoOutdatedReplica` accepted any error, and
`PinnedCheckpointIsTheDiskAtOneWriteAndOutlastsCompaction` did not require writes after the pinned one.

## What was not checked

- No run had a QEMU guest, a torn write, an import, a restore from the bucket or a disk above 64 MiB.
- In `diskservice` the voters never fail and store no replica. Only the real programs and a few dozen seeds of the simulation had holders that vote.
- The salvage of pending entries and the delegation of a leader got only what the profiles reach.
