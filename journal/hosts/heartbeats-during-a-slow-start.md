# The replay of the disk journal restarted all guests of a host

**Found by** an independent test of the core (a model). A guest wrote 7,000 random blocks to a volume with 3,000 IOPS, and the agent was killed, as in the documented upgrade.
The next agent made 14,500 requests to the volume before its first heartbeat, 5.7 to 7.2 s after the kill. Every guest of the host was evicted.

**Cause.** Heartbeats began only after every component had started, so that an agent that fails at its start, every second, cannot prevent a failover. Nothing bounded the replay by the failover timeout.
This may also explain the [slow starts](slow-agent-start.md) that were never reproduced.

**Fix.** An agent that has guests to adopt begins its heartbeats once its start has lasted 0.5 s, and suspends them after 30 s. A start that keeps failing late is bounded by the keeper, which ends unclaimed guests after a minute.
That covers the Raft store, the standby files and the member cache too.

| Considered | Why not |
|---|---|
| Commit an idle journal | A busy host would still have a full one. |
| Open the replicas in the background, and adopt the guests first | It would also shorten the pause, but every role of the disk service would need a state without a store. |

**A regression.** An independent test of this fix (a model) found that the early heartbeats withdrew the host's notice, which the agent loaded only later. A VM with a long failover timeout then waited for the ended host.
The saved drain or notice is now read before the first heartbeat (`TestHeartbeatsOfASlowStartKeepTheNotice`, `slow-start-withdraws-notice.sh`).

**Cost.** The guests' packets wait for the whole start. Beside a stalled volume their VMs fail over after 34 s instead of 4.

**Tests.** `TestGuestWaitsForAnAgentThatRecoversItsFilesSlowlyButNotForGood` (simulation) and `test/bugs/fixed/slow-journal-replay-restarts-guests.sh`.
