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
| | Seal only the current attachment, and read the end again | Built. A writer with a majority attaches again, so the commit then compares the version. |
| What if no copy is usable? | Rebuild the group, and keep its log | Rejected. A takeover would trust an outdated closed log when the hosts return. |
| | An undecided history, in which no copy is served or deleted | Built. The operator repeats the recovery. |
| What if some writes are on no copy? | Close the holes on every copy | Rejected. Two copies could then serve different values of one block. |
| | Merge first, and commit afterwards | Rejected. The merge of a large disk outlasts the request. |
| | The record lists one copy, which merges the others and then enters the branch in one journal record | Built. The branch shares the old history only up to the first lost write, so a host that returns with it is a fork. |

An exact state always comes first in the list that the operator sees. A copy that has only learned of later writes is exact at its last value.

## The mark of an import

Each entry carries the record's `IsImporting`, and a copy stores the mark before the entry. A mark that came only with the record could arrive after
the first blocks of the import. The mark is cleared together with a commit point, so a copy that has missed the end of the import has a hole.

## High-water marks

The file of [the first protocol](../disks/volume-snapshots.md) stays, and has each copy's applied stamp. It has no pending entries, because those may rightly be
dropped. A copy that is behind its mark durably loses the right to deny an entry until it joins the log again. Without the file, three simulation tests served old data.

## Limits

- A recovery that commits a pending entry which a lost takeover had discarded still calls it a part of the old branch. A second recovery from a copy of that old branch could merge it.
- A copy is compared with at most eight ancestors. One from an older branch counts as forked.
