# Forced recovery of a disk with a log

## Problem

Under [the log protocol](../disks/apply-after-commit.md), any two copies merge by stamp. That is right only within one history. A forced recovery may continue
from an earlier write than a lost host has, and two independent recoveries allocate the same stamps. One merge with such a copy would put discarded values into
the disk. A record that is rebuilt from one voter may also be outdated, so its members and its `Start` prove nothing.

## Options

The options without a number were rejected by argument.

| Question | Option | Verdict |
|---|---|---|
| What keeps two histories apart? | List only checked copies in the record | Rejected. A listed host can return with an old directory. |
| | Serve nothing after a restart until the record has been read | Rejected. A fill source needs no record today, and the local replica of the group may be outdated. |
| | The record has a branch, and every request names it | Built. A copy in another branch reads the record, and enters the branch if it has no value after their common stamp. Otherwise it is forked. |
| What makes a copy forked? | An applied stamp after the common one | Rejected. An empty copy that has seen a later record would need an operator. |
| | A value after the common stamp, or pending entries that continue its log | Built. The coverage of any other copy is cut at the common stamp. |
| Where does the recovered log end? | At the end that the plan has seen | Wrong. A writer whose group has lost its majority keeps committing, and every copy would be a fork. |
| | Seal with the recovery's epoch, and read the end again | Wrong. If the majority returns and the recovery stops, that writer is fenced for good. |
| | Seal only the current attachment, and read the end again | Wrong. A writer beside a superseded majority attached again during the rebuild, and all three copies became forks. |
| | The same, and refuse takeovers until the recovery releases the seal, or for a minute | Built. |
| What if no copy is usable? | Rebuild the group, and keep its log | Rejected. A takeover would trust an outdated closed log when the hosts return. |
| | An undecided history, in which no copy is served or deleted | Built. Its leader decides it once two recorded replicas have returned and every agent answers. Otherwise the operator repeats the recovery. |
| What if some writes are on no copy? | Close the holes on every copy | Rejected. Two copies could then serve different values of one block. |
| | Merge first, and commit afterwards | Rejected. The merge of a large disk outlasts the request. |
| | The record lists one copy, which merges the others and then enters the branch in one journal record | Built. The branch shares the old history only up to the first lost write, so a host that returns with it is a fork. |

An exact state always comes first in the list that the operator sees. A copy that has only learned of later writes is exact at its last value.

## What the tests changed

| Failure | Change |
|---|---|
| The leader added a donor of a partial merge as a replica. It entered the new branch, and the merge waited for good. | A donor refuses its addition until the merge has ended. |
| A copy on a read-only volume could not store its new branch, so it supplied no block. | It enters the branch in memory. The replay that ends the read-only state repeats the check. |
| A member's volume under a new host ID counted as stale. | A copy stores the last incarnation in which it was a member. |
| After a restart nothing showed that a copy without writes had seen the VM's last start. | A copy stores the epoch of the latest opened log. |
| A checkpoint with a damaged object overwrote a part of the only exact copy. | The recovery first reads every object, but only if it would advance such a copy. |
| A full copy that returned after the recovery could not replace lost objects. | An unlisted copy lists itself if it has a write that is in a hole of every replica. |
| A salvage after the loss of the manifest had a hole for the entries that were pending at the last table commit. | The index file names them, and the salvage takes them from the kept journal. |
| That journal lacked an entry which had stayed pending across a restart or two table commits. | The first fix started a table commit when such an entry was applied, and missed those that stayed pending. The file `pending-entries` now repeats them, with one more replacement per table commit and host. A file per replica would double the syncs of a commit. |
| A copy that the leader had created beside an orphan, and filled, blocked the salvage. | The salvage merges the orphan into it, like any two copies. Refusing the creation would have kept a host out of the log. |
| A recovery kept a pending entry that a lost takeover had discarded. A second recovery from the old branch merged that value, and served it. | An ancestor also names its last proven write. Beside a later writer of that branch, the histories are common only up to that. Ending the ancestor there would have made a fork of every member that returns after an ordinary recovery. |

## Results

| Check | Result |
|---|---|
| `TestPowerLossesDuringRecoveries`, 300 seeds with two losses of hosts each, and up to two power losses within each recovery | 522 recoveries without consent had every write, and 69 with consent had an earlier exact state. 8 were partial merges. One more stalled: the first row above. |
| `TestRandomStatesOpenThroughAForcedRecovery`, 120 states of the first protocol with a random part of their hosts | All opened. The 93 without consent had every acknowledged write. |

## Unconverted replicas

A replica of the first protocol reports what its own state proves, and its other batches as one pending entry. If a recovery keeps such a replica, its record
gets a conversion that ends at the recovery's end. The host converts the files and then enters the branch, as after any other conversion.

## The mark of an import

Each entry carries the record's `IsImporting`, and a copy stores the mark before the entry. A mark that came only with the record could arrive after
the first blocks of the import. The mark is cleared together with a commit point, so a copy that has missed the end of the import has a hole.

## High-water marks

The file of [the first protocol](../disks/volume-snapshots.md) stays, and has each copy's applied stamp. It has no pending entries, because those may rightly be
dropped. A copy that is behind its mark durably loses the right to deny an entry until it joins the log again. Without the file, three simulation tests served old data.

## Limits

- Accepting an outdated record of a usable disk begins no branch. A later recovery therefore merges the checkpoint with the highest version, not the highest stamp.
- The saved values of an interrupted resync of the first protocol are not used. Such a replica yields a partial merge instead of its earlier state.
- The model in `test/models/disklog` has no forced recovery.
- A copy is compared with at most eight ancestors. One from an older branch counts as forked.
