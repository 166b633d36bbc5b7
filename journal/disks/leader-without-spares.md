# A leader that reaches no spare host

## Problem

The leader of a disk's group adds its replicas. Raft keeps a leader while it reaches a majority of the voters, whatever else it is cut from. If it reached no spare
during a notice to all holders, no copy began, and the disk was lost without a crash. Both protocols did that. A related loss needs no cut leader: new replicas that reach no
source counted as usable for the whole notice, while other hosts stayed idle.

## Options

The rejections are by argument.

| Option | Verdict |
|---|---|
| Transfer the leadership | Rejected. The better voters are often the revoked holders, which hand it back at once, and so does an idle group that follows the leader of its VM. |
| Every leaving holder runs a controller too | Rejected. The two disagree on which replicas answer, and would overwrite each other's reports at the rate of Raft. |
| Relay each call through another voter | Rejected. The verdicts on hosts would still be the leader's. |
| The leader lends its controller to a voter, and rests | Built. Every command is a compare-and-swap, so an overlap does no harm. |

## Rules

1. After a disk has lacked two staying replicas for 1 s, its leader asks the replicas and up to eight spares every 2 s. If one is silent, it lets the voters ask the same hosts.
   The voter that reaches most, and more than the leader, gets the controller for 5 s. No state survives that lease.
2. A replica whose fill has been blocked for 3 s is replaced if the leader hears another that has the missing writes. Its successor precedes it in the record, and so gets the earlier rank.
3. If the list of 12 has no room for two staying replicas, a leaving one outside the log gives up its position: one that has failed, or the emptiest that another includes. It keeps its files.

`IsFillBlocked` describes the last pass, and stays set during a long one that follows. Rule 2 therefore needs `IsFilling` too.

## Results

The scenarios `DiskLeavesRevokedMembersThatItsLeaderCannotReplace`, `ReceiversThatCannotReachTheirSourcesAreReplaced` and `RevokedReceiversMakeRoomInAFullList` cover the three rules.
Their voters hold no replica. Whether a cut leader also moves the votes of its group off revoked hosts is not part of them.
