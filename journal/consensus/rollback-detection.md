# Detecting a rolled-back data directory

This rule was replaced; see [voter-restart.md](voter-restart.md).

## Problem

A voter that restarts from an old disk image can elect a stale leader, which overwrites a committed
entry without any error. The image is internally consistent, so only peers can know.

## Options

| Option | Verdict |
|---|---|
| A new replica ID after every restart | Safe, but a power loss of all hosts never recovers. |
| Verification by a quorum | Unsafe: only the leader saw the acknowledgement, and it may be outside that quorum. |
| Verification by a current leader | It has every committed entry, but a candidate outside its quorum may hold the forgotten vote. |
| Reports from all other voters, otherwise a new replica ID | Chosen. |

## Details that the first design missed

- A peer must keep the watermark of an old boot until the host confirms it. Otherwise the new
  boot's first message overwrites the evidence.
- A leader that synced the acknowledgements' watermarks before answering would add an fsync to every
  proposal. Without that sync, a power loss on the leader plus a rollback on the follower is
  invisible. The entry is still in the leader's log, so reports carry the last log position, and the
  restarted replica supports no candidate behind it. With this check removed,
  `TestCommitSurvivesPowerLossCombinedWithRollback` and `TestRolledBackVoterCannotElectStaleLeader`
  fail. Both also fail if a replica does not wait for all reports.
- A host can be rolled back to before a replica existed and then receive a snapshot. A member
  records the boot for which its ID was allocated, and only that boot skips verification.

## A learner with the longest log

`TestRandomFaultsPreserveLinearizability` failed once in 24 runs, and then once in about 1,500: after a power
loss of all hosts, the group never elected a leader. A learner had synced an entry that the leader had
sent but not synced itself. The joint configuration that promoted the learner was appended but not committed, so the voters
required its report and refused every candidate behind it, while the learner could not campaign.

| Option | Verdict |
|---|---|
| Voters copy the missing entries from the learner | Keeps the check whole, but adds replication without a leader. |
| Infer from the reports that the joint configuration is committed | It need not be. |
| Ignore the position of a learner | Chosen. Its committed entries are also on a majority of the previous voters. |

A restarted replica applies nothing until it is verified, so it reports itself as a learner only if it has
applied up to its commit index. The cost: if that whole majority is rolled back, during a promotion that the learner
has not heard of, the learner's log no longer protects the entry. `TestLearnerWithLongestLogDoesNotBlockElection`
failed 20 of 20 runs before and none of 200 after.

## Late detection

A rolled-back host verified all its replicas, because its only witness was isolated and was replaced in their
common groups. The two next exchanged a message 26 s later, when a third host failed and groups woke. The host then
erased itself, and the groups that it shared with the third had lost two voters (simulation seed 214354). The
trigger makes this worse than a coincidence.

| Option | Verdict |
|---|---|
| Keep the data if every replica is verified already | Safe for those replicas. It needs a durable mark that bars replicas of older boots, and evidence that arrives after the next ordinary restart would still erase the host. Not built. |
| After a restart, ask every agent that gossip lists, until it answers | Chosen. One call per agent and restart; it only adds detection. |

A witness that is down still reports late, when it returns.

## Cost and limits

With three voters, one dead and one restarted, the group waits for the dead one or for a forced
recovery. `CreateGroup` exempts the boots that it finds from verification, so it must not be repeated for a group
that is in use while one of its hosts may have been rolled back to before the creation.

The random rollback test passed with either check removed (16 seeds each), so the scripted tests
are the evidence for them.
