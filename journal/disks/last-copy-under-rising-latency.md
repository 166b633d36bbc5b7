# A rising latency lost an admitted disk

**Found by** a repetition of an earlier reproduction on a busy machine; [its entry](start-of-a-last-copy.md) has the runs and the first attempts.

**How it showed.** Two disks that each need 3.6 s of a link share three hosts, which get a notice of 5 s while the latency rises to 20 to 30 ms. A disk was late in 30 of 30 schedules.

## Causes and fixes

The link scheduler took the latency for a queue, lowered its rate and paused. That was only the first cause. Each row adds to those above it.

| Change | Schedules in time |
|---|---|
| A link is *critical* while its copies have no time to start over. It is then paced at the configured rate, never pauses, and its windows cover the measured delay. | 2 of 8 |
| A critical stream gets its whole window at once. Doubling it from 4 KiB took six round trips. | 10 of 15 |
| An urgent fill dials its streams during the poll of its sources, and the poll also returns the size of the job. | 15 of 20 |
| An idle source repeats another's request only if no answer has arrived lately. The threshold used to shrink as the last requests ended, so up to two extents crossed a full link twice. | 27 of 30 |
| A leader sends the record to the added replicas at once. It used to wait for the next pass, which never came if the notice had moved the leadership. | 30 of 30 |

The test sees both disks complete after 4.4 to 5.0 s. About 0.3 s of that is the report and the test's own reads, which follow the last byte.

**A wrong guess** was that a floor on the rate would do. The credit window, which followed the old round trip, limited a stream to a sixth of the link at any rate.

**Why the floor is not in the estimate.** A leader moves a first copy away from a receiver whose link is really slow, and needs a true estimate for that. The estimate therefore follows the
throughput while the pacing ignores it. On such a link the wider windows build a queue. A standing delay above 200 ms proves that, and restores the ordinary pacing for 10 s.

**Cost.** A link that has really collapsed under a critical copy has a queue of over 200 ms once in 10 s.

**What remains.** No priority creates CPU time: hosts that are starved for much of the notice still copy too slowly. The reproduction on real processes passed in all four runs below a load average of 150, in a third of those at a
load average of 150 to 340 on 32 cores, and in none above that. In the traced runs, a copy began up to 2.6 s after the notice, or ran at a sixth to two thirds of the link, whose estimate stayed at the full rate.

**Tests.** `TestAdmittedDisksLeaveWithinAShortNoticeWhenTheLatencyRises`, `TestCriticalCopyKeepsItsRateWhenTheLatencyRises`, `TestCriticalCopyHidesNoSlowLinkAndKeepsItsQueueShort`.
