# A second move without its standby copy

**Found by** `real-size` on an idle machine. The first move of its 16 GiB VM took 1.0 s. The second, 75 s later, was given up after 1.6 s and then sent 10.7 GB in 7.1 s: a ratio of 1.32 against a limit of 0.3.

**Cause.** A VM in its home zone has two replicas. Its target adopts one and inherits the other, of which it [knew no current page](deadline-refresh.md). The budget between zones does not refresh 16 GiB in 75 s, so the next move
had to query and patch nearly every page, where a hash of 8 bytes suffices. At scale 1/32 the log shows 11,132 of 131,072 pages as current. There the processors keep up with the patches, which is why no scaled drill had noticed.
That the planner gave up the attempt at real size for its low rate is a guess: that run kept no log of the reason.

| Option | Verdict |
|---|---|
| The source sends the exact sets after the commit | Not built. It needs a second message, to a copy that may not exist yet. |
| The sets travel in the handoff | Rejected. That adds up to 512 KiB per replica to the pause. |
| **The handover carries them, at the start of the migration** | Chosen. |

Pages that the guest writes during the migration then count as current until it writes them again. That is harmless, because a migration and a suspension each compare the hash of every current page.

| Second move at scale 1/32, one run each, side by side | Pages known as current | Duration | Ratio |
|---|---|---|---|
| Before | 11,132 | 1.21 s | 0.200 |
| After | 102,079 | 0.99 s | 0.167 |

At real size the second move then took 1.2 to 1.3 s in [three runs](../performance/real-size-runs.md).

**Test.** `TestNewOwnerKnowsCurrentPagesOfReplicaThatItHasNotLoaded`.
