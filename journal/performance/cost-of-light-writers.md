# What the disks of light writers cost

## Where the time went

In `slow-wave` on one machine, stacks with a disk package were 2.5% of all samples in the warm-up, 8% in the wave and 11% in the repair. That omits their share of the transport and of Raft.
In the repair the journal, the marks, the writers and the leaders had 1.1% each. Half of the marks' part was their encoding.

Per write, a replica synced its journal, its mark, and its journal again when a probe brought the commit point.

## Changes

| Change | Its own gain |
|---|---|
| A commit point that only applies durable entries waits up to 200 ms for another sync. A seal or any other waiter ends that. | Journal syncs per sync of the marks fell from 1.58 to 1.05 in the [small drill](../disks/stalled-writes.md#method), which is a fifth of all syncs of the replicas. |
| **Reverted:** the marks as varints instead of sorted CBOR maps. It gained no write, and an independent test (a model) showed that it dropped the marks of earlier builds of format version 5. | 152 to 229 µs before and 38 to 44 µs after, for 45 replicas on a saturated machine. `BenchmarkManyDisks` did not change beyond its noise. |
| Commit limits are paced only while the host lacks CPU time, is overloaded or has long round trips. | 32 disks of two replicas made 506 writes per second in all three runs before, and 4,434, 4,718 and 2,091 after. |
| A writer stops counting staying hosts at two. | Not measured. A waiting write had listed the fleet twice per tick. |

**A wrong guess.** The [fall from 378 to 89 writes per second](../disks/limit-for-every-log-of-two.md#cost) was taken for the price of a Raft commit. The benchmark stopped exactly at the 500 raises per second that a host allowed itself.
Without that bound, a write to two replicas takes about twice as long as one to three. That cluster of two hosts was not run again.

## What was not built

| Option | Verdict |
|---|---|
| Raise the commit limit ahead of the writes | Rejected. A lone restarted member cannot reach such a limit, which is the outage that the limit ends. |
| Raise it in parallel with the entry | Rejected. Any write during the reboot of a member would leave a limit that it has not reached. |
| Let a third host store only marks, instead of the Raft group | Not built. It would cost one call and a shared sync, but it is a new role in the protocol, the log would no longer survive the loss of that host too, and the summaries of lost writes need the record. |
| Sync the mark in parallel with the journal, with the entry's data in it | Not built. The data would tell a power loss from a rollback, and save the latency of one sync. It saves no sync and no CPU time, and writes every small entry twice. |
| Skip the save of the high-water marks in a second that has others | Not built. It is one of about 100 syncs per second and host in `ferrowood`. |
| Publish a copy's summary only when it has changed | Not built. The allocation is in none of the profiles' first hundred functions. |

So **each write still waits for two syncs, and a log of two members for a Raft commit.** The small drill has no fewer raises of limits than before, 2,500 to 3,400 against 2,300 to 2,800, because slow members now leave their logs sooner.

**Tests.** `TestCommitPointOfAProbeSharesALaterSync`, `TestCommitLimitsOfAnIdleHostAreNotPaced` and `TestEveryFieldOfTheMarksIsStored`.
