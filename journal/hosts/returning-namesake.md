# A returning host hid the replacement that had its name

## Problem

In one of three runs, a crashed host returned beside a replacement of the same name and was refused. For up to 2.4 s, `CordonHost` answered `not_found` for the replacement.
That run was not kept, so the cause below is inferred from the code, and confirmed only by a test of the membership table.

An agent claims its name before it gossips, but the claim passes if nobody answers within 1 s. In gossip the newer process then superseded the older at once, on every node.
The newcomer found the running owner at its next check and exited, which takes up to a few seconds. Meanwhile the name meant the wrong host: a call with the
replacement's `host_id` got `not_found`, and one without it changed the host that was about to exit. The replacement's own table listed both.

## Options

| Option | Verdict |
|---|---|
| The API resolves `host_id` before the name | Rejected. Calls without an ID, placement and the catalog would still see the wrong host. |
| The older process always keeps the name | Rejected. Gossip lists a crashed host for 10 s or more, and its replacement would be invisible for that long. |
| A claim without an answer fails | Rejected. After a power loss of all hosts nobody answers. |
| A newcomer takes the name only after it has probed its namesakes in vain | Built, as `Member.HasTakenName`. A replacement normally does that during its claim, so it loses no time. |

`TestNameChangesHostsOnlyAfterItsOwnerHasEnded` fails on 5e8de8cd. A newcomer whose probe of a running owner times out after 2 s still takes the name, until a later probe succeeds.
