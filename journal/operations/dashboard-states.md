# The dashboard and the status showed untrue states

## How it showed

An independent test of the dashboard (a model) used a browser on six hosts while it revoked, froze and killed them.

## Cause

| Shown | Cause |
|---|---|
| A host that died in its evacuation left the table, or returned as "released". Its migration had a full bar, and there was no problem. | Only the hosts' own reports and missed deadlines were used. The target's report has no remaining bytes. A leaving host was expected to fall silent. |
| No disk was short of copies while 11 had two. | The target was capped by the number of ready hosts. |
| One undated row mixed several notices. | Evictions were collected by host name. |
| "No VM is listed", and a banner that came and went. | Partial lists were unmarked. A slow answer was cached for 5 s on top of the next slow fetch. |
| Enter opened another VM. | Rows were reused by position, with their focus. |
| Events of another filter, and a normal title, in an outage. | The last value outlived its query. |
| A condition had "ended" while the gateways were frozen. An eviction blamed a migration that never began. | The symptom ends when gossip drops the gateways. All evictions had one message. |

## Fix

The server derives each evacuation's losses from the events. A silent host that owns a VM is `host_unreachable`. Fewer than three ready
hosts lower no target. Partial answers have a header, and the cache time includes the fetch. The focus follows its link. A table shows only
the answer to its query. The condition says when it was last observed, and the eviction names the lack of room.

## Test

test/dashboard/incidents_test.go, `TestSlowAnswersDoNotBecomeOutdated`, `TestShortagesAreCountedAlsoIfNoHostCanRepairThem`,
`TestHostThatDiesWithVMsUnderNoticeIsAProblem`, `TestConditionDoesNotClaimThatSilentGatewaysAreBack` and `TestEvictionAtTheDeadlineNamesTheLackOfRoom`.

## Cost

A listing that takes more than 0.5 s is fetched more often.

## Rejected

Comparing voters with the group size alone would fail `status --check` on every fleet of three or four ready hosts.
