# Two tests that passed without their fixes

**Found by** running the 21 tests of the [merge](../disks/merge-sources.md) fixes against the commit before them, three times each (a model). Four needed a stub for a new name. Nineteen failed every time.

| Test | Why it passed | Change |
|---|---|---|
| `TestLagTimeoutStartsAgainAfterWriterHasAdvancedReplica` | The controller advanced the replica itself, which always reset the timeout. | It cannot. |
| `TestEarliestRebuildStaysWhileOnlyFormerCopyOutlastsNotices` | A later rebuild fetches the last batch, which was the only one missing. | A second write follows. |

Both now fail on that commit. `TestHoldersAreReleasedAfterCopyingOnlyTheTail` had got a near deadline and no limit on the release, so it would have accepted one
after the deadline. It now has that limit, and checks that a distant deadline keeps the full replicas.
