# Answers that outlast a member

## Problem

Only members can prove where an open log ends. Replicas outside it [copy the committed writes](writes-after-the-log-start.md), but if the log could not be closed before
its members ended, nothing proved those copies current, and an acknowledged entry that was still pending ended with the members. Two cases had no crash of a holder:

- All members have full volumes, the writer is dead, and one host has room. A log closes only on two writable replicas.
- The last member has restarted, so it cannot end the log alone, and is then revoked. An operator could have recovered from it, but not from its copies.

## Options

The rejections are by argument.

| Option | Verdict |
|---|---|
| Close the log on one successor | Rejected. It covers only the first case, and commits entries that a read-only host may not have synced. |
| Replace the member by a successor that inherits its trust | Rejected. It guesses that the successor survives. If that restarts instead, the disk is worse off. |
| Store the member's answer in the record, and send its pending entries to the other replicas | Built. It only adds evidence. |

An answer is the member's last consecutive entry. It is recorded once the writer can no longer commit with that member: after a restart, or after a seal in a frozen log. It counts
like the member once any replica has reached it, and ends with the next change of members. A takeover now takes entries and commit points from every replica.

## A wrong guess

I took it for safe that any replica which has reached the commit limit ends the log, with no member at all. No write is lost that way. The model found a counterexample in 5,448 states:
nothing has fenced the old writer, which still **reads** old values. A takeover therefore always needs one member, live or recorded (`take-over-without-a-member`).

## The last 30 s of a notice

A writer that reached no successor kept committing on one lasting member and two revoked ones. The successors follow with a delay of seconds, so one crash at the deadline lost those
writes. The writer now waits while fewer than two members outlast the next 30 s and a staying replica is listed outside the log. It would have stopped at the deadline anyway.

## What no rule can know

- A lone restarted member may be a rollback, and so may the copies of it. They need a second member or an operator.
- That holds beside an erased member too, because it [confirms no other](members-that-prove-nothing.md). The first protocol continued alone in 6 of 400 runs with several faults in which the log
  waits. An idle writer could record its last entry as a commit limit, at the price of a Raft commit before its next write. That is not built.
- An operator's recovery trusts such a member unless a high-water mark, a commit limit or another copy contradicts it. If the rollback is by less than the 2 s that the marks lag, or
  includes them, and the log had three members, then no surviving byte differs from a history in which those writes never happened.

### Why a lone restarted member needs an operator

Take a log with the members A, B and C, whose writer dies. A is erased, C is lost, and B restarts. Compare two histories:

1. The last acknowledged write is `n`, and B's files are current.
2. Write `n + 1` is acknowledged too, and B is then restored from an image of the moment after `n`.

A commit changes only the files of the members and the memory of the writer, so every surviving byte is equal in both: B's directory, the Raft group and the bucket. A's
high-water mark, if it survives, lags and is equal too. Any rule therefore decides both alike, and continuing in the first loses an acknowledged write in the second.
The second has one rollback, in which the protocol promises to serve no old data. Only a durable change on a fourth host before each acknowledgement tells them apart.

| Such a change | Verdict |
|---|---|
| For every write: a permanent commit limit | Rejected [before](last-member-after-a-restart.md#the-commit-limit). It adds a Raft commit to each round. |
| For the first write after a pause: the idle writer records its last entry | Sound, and rejected by argument. It helps only idle disks. Each burst of each disk would cost two Raft commits and wake its group. That write would also wait for an election, or for a group without a majority, where today three healthy replicas suffice. |

Both changes are possible, so the behaviour is a known issue and no limit. It has the scenarios `LoneRestartedMemberWaitsForAnOperator` for the first history and `ErasedMemberConfirmsNoRolledBackOne` for the second.

## Results

The model has the rule and four mutations. Its short searches pass, two of them with recorded answers (0.6 and 1.3 million states). The scenarios are in `last_writes.txt`.
