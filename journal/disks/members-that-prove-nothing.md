# Members that prove nothing about the end of a log

## Problem

Three scenarios failed under [the log protocol](apply-after-commit.md) and passed under the first one. Each rule had read the record's list of members as a proof,
although the copy behind the name had changed, or the list had become too short.

| Scenario | Result | Cause |
|---|---|---|
| A member is erased, created again, and filled from a replica that the last writes have bypassed. | `evac vm recover` continued from old data without `--source`. | The recovery took every copy on a member's host for a member. |
| One member is erased, and another is rolled back by one write. | A takeover served old data. | The erased copy was behind its high-water mark, so it counted as [the one rollback](last-member-after-a-restart.md#related-rules), and confirmed the other. |
| A log opens with the only replica, and its writer cannot reach the two that are added. | Writes were acknowledged on one of three replicas. | The record checks the number of members only when they change. |

The model has none of these states: it has no high-water marks, no forced recovery, and no log of one member. Each fix only refuses more.

## Options

All rejected options were rejected by argument.

| Question | Option | Verdict |
|---|---|---|
| Which member is current for a recovery? | None that has `MayLackEntries` | Rejected. Every salvaged copy has it, so a salvage would need a second command with `--source`. |
| | Only one that has stored its recorded incarnation | Rejected. A member can acknowledge entries before the record reaches it. |
| | Any, unless evidence shows that it ends before an entry that it has acknowledged | Built. The evidence is a recreation, a high-water mark or the record's commit limit. Such a copy counts like a replica outside the log. |
| Which member confirms a restarted one? | None that is behind its mark | Rejected. A log of two members would be unavailable after one rollback and a power loss, which it survives without marks. |
| | Only one whose files are an intact, earlier state of a member | Built. The copy stores the cause beside `MayLackEntries`. Lost and damaged files leave the one rollback to another host. |
| What keeps a write off a single member? | Add a replica and its membership in one command | Rejected. Only the writer knows the commit point at which a member joins. |
| | The commit rule also counts the members | Built. Writes wait from the addition of a second replica until one has joined, and reads continue. |

## Limits

- A writer that has not yet received the record with the added replica still commits on one member.
- A recovery still trusts a lone member whose rollback no mark and no commit limit exposes.
- A rollback to files from before the copy's first membership cannot be told from an erasure, and confirms no other member.
