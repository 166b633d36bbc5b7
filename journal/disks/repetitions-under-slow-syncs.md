# With syncs over 2 s, no write was ever acknowledged

An independent test of the disks (a model) delayed every journal sync of three replica hosts by 2.2 s. One write of one block was not
acknowledged after 60 s, although each host had synced 28 times. With 1.2 s each write took one sync.

## Cause

A caller waits 2 s for a change, and the change continues after that. The writer repeated the entry 100 ms after the timeout. The copy recognized only an *applied*
entry as a repetition, so it journaled the entry again, and that record needed 2.2 s too. A whole extent was even abandoned at the timeout. The timeout's error was also that of a
failed device, so the writer asked for replacements, on hosts that were just as slow.

## Fix

1. An attempt to store an entry, a *delivery*, outlives its caller. A repetition waits for it, and is acknowledged without a write if the entry is pending and reads back equal.
   The fence is checked after that comparison, so a seal either rejects the repetition or reports the entry. A takeover stores entries by the same call.
2. A timeout reports `ErrStorageSlow` until the change or the current sync is 20 s old. The writer holds that answer against a member only beside a faster one, with the usual extension by
   the faster one's own latency. It does not start the host's backoff from third copies.

| Option | Why not |
|---|---|
| A longer timeout | It moves the threshold, and slows the replacement of a stalled member of two. |
| No timeout | Three hung volumes would never be replaced: the writer judges a member only by comparison with others. |
| Acknowledge any pending entry with that stamp | `TestGrowthSurvivesPowerLossAndTheLossOfTheManifest` failed in 5 of 30 seeds, because it reuses stamps after a crash. The protocol never does, but a restored group could, and the comparison costs one read per repetition. |

## Cost

If all members hang at once, their replacement begins after 20 s instead of 2 s. One stalled member is replaced as before.

## Tests

`TestRepeatedAppendWaitsForTheSlowDeliveryInFlight` counts the syncs. The scenarios `WritesWaitForSlowSyncsOnAllHostsAndReplaceNoReplica`, `WritesOutlastSyncsThatCountAsFailures` and
`TakeoverAndRebuildCompleteWithSlowSyncsOnAllHosts` fail without the fix, in all seven variants. `HungHoldersAreReplaced` and `StalledMemberOfTwoIsReplacedWithinSeconds` guard what worked before.
