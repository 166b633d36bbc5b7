# A revoked host gave up its copies beside two others

**Found by** an independent test of the disks (a model), on real processes. An independent test of host pools (a model) met the same cause in drains.

## How it showed

Three hosts shared four admitted disks. The first got a notice, and had deleted all its replicas 4 s later. Then the second got a notice and the third crashed. One sender could not copy
everything, and two disks were lost, while the first host idled until its deadline. With the first notice 4 s *later*, all disks survived.

A drain removed a replica in the same way although no host had space for a successor. The host was then empty and released, and a pool terminated it.

## Cause

Two copies are the minimum that the protocol needs for a deletion, and the leader took that minimum as the time to delete. Admission assumes two senders after one crash.
An earlier fix kept a revoked replica for 1.5 s, which covered only notices of one wave.

## Fix

`copyrank.Removal.CountRequiredCopies` is the one rule. The leader asks it before it unlists a replica, the host before it deletes the files, a displacement for the ranks that may yield,
and the simulation's oracle at every removal. A host is released only without files, so the release follows from it.

| Decision | Rejected alternative |
|---|---|
| A deadline forces the removal 5 s before it, or in the last quarter of a short notice. | 15 s, as for backed replicas: half of a notice of 30 s, and all of a shorter one. |
| Without a third successor, one leaving replica stays in the log. | A stale copy is a source for old blocks, but a drain can last for days, and new writes would have two copies. All leaving replicas in the log would multiply the writer's traffic during a wave. |
| A drain ends beside two copies if fewer than three hosts stay. Cordoned hosts count as staying. | Counting only hosts with space is the bug of the pools. |
| An exiting agent is unlisted beside two copies. | It keeps its files. Waiting would make each restart copy all its disks. |

## Tests

The scenarios `EarlierRevokedHostStillSendsAfterAnotherNoticeAndACrash`, `LeavingHostWithoutSuccessorKeepsReceivingWrites` and `RevokedHostWithoutSuccessorIsEmptyBeforeItsDeadline` fail without the fix.
`TestRequiredCopyCounts` has the table, and `TestUnlistedCopyStaysUntilFullStrengthOrItsDeadline` the host's side.

## Cost

A release now waits for the third copy of each disk. These times are from real agents on a machine with a load average of 180 to 400, with both versions under the same load.

| Case | cee779b5 | With the fix |
|---|---|---|
| Drain of one of six hosts, with 208 MiB of disks and links of 100 Mbit/s, three runs | 1.3 to 2.4 s | 20.3 to 20.8 s, which is the link time of the copies |
| The same with a notice of 120 s, three runs | 46.5 to 48.3 s | 40.5 to 46.6 s |
| The drill `demo`, one run | 25.6 s | 25.7 s |

The last two rows show no difference, probably because replacements yield to a CPU shortage for up to 40% of a notice. Under that load, neither version released its hosts within the 20 s that
`filled-disks-short-notice` expects.

The oracle's first version also required three copies of a pending entry. A takeover can discard one whose write is then repeated, and a new write has two.
