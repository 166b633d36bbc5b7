# Two deadlines that came too late

**Found by** an independent test of the connectors (a model), against a mock of the metadata service.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On AWS, an interruption replaced the earlier deadline of a scheduled reboot about a second before it, so no VM was stopped | A scheduled time counted as overdue 2 s early, before the stop at 0.6 s | It counts until it has passed | `TestInterruptionDoesNotReplaceAnImminentScheduledDeadline` |
| A clock that was 2.4 s slow was not corrected for 6 of 12 notices | The `Date` header, which is truncated to seconds, was compared with the threshold of 2 s | A header that proves a slow clock is compared with 1 s | `TestTruncatedDateHidesNoSlowClock` |

**Cost.** A clock that is 1 to 2 s slow is now sometimes corrected too. Each correction can make the deadline up to a second early.
