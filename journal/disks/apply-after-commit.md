# A disk protocol that applies after the commit and merges by stamp

## Problem

Replicas of the first protocol overwrite blocks before a write is committed, and what a copy may be used for depends on its role: former copy,
tail holder, merge source. A reading of the 62 entries on disks in this journal gave those two causes for 25 of them, among them
[undo-log](undo-log.md), [discarded-writes](discarded-writes.md) and [merge-sources](merge-sources.md). Each patch added a state.

## Options

| Option | Verdict |
|---|---|
| More patches | Rejected. The states multiply. |
| Apply after the commit, and keep the roles | Removes the undo log, but leaves the larger class of bugs, and needs the same change of format. |
| A separate log tier | Rejected on paper. A bounded log needs a second, rarely used path that copies by stamp, which is the role problem again. |
| A quorum of two in three | Rejected. In the model, a power loss beside one lost host blocks every takeover (`quorum-power-loss`), and the present takeover rule serves old data (`quorum-with-takeover-rule-of-all`). |
| A log on the replicas' hosts that needs all members, and one merge rule | Built. The package comment of `diskprotocol` has the invariants. |

## Decisions within it

- **One record type.** `diskrecord.Record` gains `Log` and `Ends`. A second type would have needed a second group kind, and a change in each reader of `ListHosts`
  and `Lost`. `Apply` selects the set of commands once, so no command of the first protocol can remove a replica without invariant 7, and old entries keep their effect.
- **Every command compares the whole version.** The first sketch gave `SetLog` a revision of its own, so that it would not conflict with the leader's reports.
  A proposal that was rejected because a member had been deleted could then succeed as a delayed duplicate, after that host had been added again, while the
  writer took it for rejected. With one version, a rejection is final, and any later record tells the writer the outcome.
- **The incarnation belongs to the replica, not to the agent.** A replica that is deleted and created again, or whose journal is replayed after an I/O error,
  has lost its fence without a restart. The response names the incarnation and the writer compares it, so all members get the same bytes.
- **Every request carries the record's version.** In the model a removal erases the files at once. In the code a host deletes them later, possibly after it was
  added again and has acknowledged entries. It now refuses to delete on a record older than any request. The first draft had the version only in appends and seals;
  a repeated append has an old one, and the leader's evidence comes from a poll without a seal. This was found by reading, and is not modelled.
- **An append request is a concatenation of parts.** Each is encoded once, so a later sender can put the entries of many disks into one message per peer.
- **An unreadable entry is denied only by members that lack it.** The takeover applies its rule to the answers without the entry. That is the same as not having heard the others.

## The model

`test/models/disklog` checks the rules on one block. Beside the takeover, the change of members and the merge it has the leader's closing of a log, the
handoff in one commit, and checkpoints as a source. It also has [the commit limit](last-member-after-a-restart.md). CI searches small bounds, walks 30,000 times,
and finds a counterexample for each mutation. Before checkpoints were added, `-long` passed 11 searches of 1.7 to 112 million states and three million walks, in 10 minutes on four busy cores.

## The same mutations in the code

Each of the model's first 17 mutations was made in the real code, one at a time, and the tests of the record, the takeover, the coverage and `diskservice` were run.
They caught 16. `TestRandomFaults` was among the tests that failed for only two of the eight that reached it, so the states of the commit rule have tests of their own, which hold a writer
away from its group. The seal without a fence was missed: the test of a stale writer passed anyway, presumably because the new writer's first probe raises the fence too.
`TestSealAloneRejectsTheEarlierWriter` seals without a new writer, and catches it.

`go test ./test/mutations -mutate` repeats that check through the compiler's overlay, for those 17, the quorum with the present takeover rule, and the three mutations
of the commit limit. Each names the tests that must fail, which pass without it. Its first run caught 20 of 21: the commit limit had begun to block the write by which
`TestMemberIsNeededUntilItsRemovalIsCommitted` showed a commit without the old members. That test now also shows it by a read.
