# A log of two members, after one loss and one restart

## Problem

A takeover trusts no single restarted member, because its files could be a rollback. So a log of two members was unavailable after one permanent loss and one
restart. The first protocol has that limit too, but it keeps a silent replica for 1.5 s, and the new one only for 200 ms. Five of 1,200 seeds of `TestRandomFaults` ended
that way after a single loss. `TestSecondSignalStartsNoDrain`, which crashes five hosts half a second apart, failed under the new protocol and passed with the fix below.

Any write that only two hosts know of has this weakness. A third party must know at least its stamp.

## Options

| Option | Verdict |
|---|---|
| Trust the one restarted member | Rejected. The model loses an acknowledged write after one rollback (`trust-one-restarted-member`). |
| Count the removed replica as the second answer | Rejected. Entries have bypassed it, so it can deny none. |
| Trust a member whose high-water mark agrees | Rejected. A rollback of the whole data directory restores the mark too. |
| Trust a member whose keeper remembers its position | Not built. It covers an agent's restart, but no power loss. |
| Close the log of an idle writer | Not built. It helps only idle disks, and delays the next write. |
| Add a spare with every removal | Rejected on paper. Each pause of 200 ms would reserve and fill a whole disk, and a full cluster has no spare. |
| Let the disk's Raft group witness each commit | Built, as the commit limit. |

## The commit limit

While `Log.HasCommitLimit` is set, the writer commits an entry only after both members have it and the record has then accepted its stamp. A member that has every entry
up to that stamp has every acknowledged one, whatever has happened to its host. A rolled-back member falls short of it, and is not trusted.

- **The limit is an upper bound, not a commit point.** The first sketch advanced `Log.Start`. A delayed proposal could then have declared an entry committed that the
  members of a later `SetLog` lack. Raising an upper bound is always safe, so the command needs no compare-and-swap and changes no version.
- **The record comes after the members.** In parallel it would be faster, but a power loss could then leave a limit that no member has reached.
- **It lasts 15 s,** which exceeds the 10 s until a replica outside the log is replaced. A permanent limit would put the group on the write path of every cluster that
  has no third host. After those 15 s a log of two has the limit of the first protocol again.
- **One host raises at most 500 limits per second,** because a zone's failure shortens a third of all logs at once. That rate is a guess, and was not measured.

The cost is one Raft commit per round, and writes wait for the group during those 15 s. The first version took a round that waited for the limit for one that waited
for hosts without a notice, and so took a removed member back at once; `TestMemberIsNeededFromItsProposalOn` failed in 44 of 60 runs.

The model has the rule, and a counterexample for each of three mutations: ignoring a proposed limit, raising it after an attachment, and trusting a member before it.

## Related rules

- A replay of the journal after an I/O error keeps the incarnation and the fence if the state in memory shows that it has lost no entry. Before, a full volume
  counted as a restart, which left the disk of simulation seed 770003 unavailable after one crash.
- A member that its high-water mark exposes is the one rollback that the protocol allows for. It therefore confirms another restarted member, unless that one is behind the mark too.
  An erased or damaged member [confirms none](members-that-prove-nothing.md).
- A writer that has too few members records the new incarnation of one that has restarted read-only. That member can then end the log alone.

## What remains

`TestRandomFaults` accepts an unavailable disk whose blocks all exist only if the log is open and at most one restarted member is left. That takes two destructive faults,
or one beside a log that has had two members for over 15 s. [The gate's seeds](fault-seeds.md) count those cases.
