# A crash during a partition between two zones stops some groups

**Found by** a review of [partial partitions](partial-partitions.md) (a model), and confirmed in the simulation: with nine hosts, 1 to 4 of 40 groups stopped in each of three runs.

**Cause.** Five voters are placed 2, 2 and 1. If the link between the first two zones is cut and the single voter crashes, each remaining voter reaches one other.
For each side that is the loss of three of five. The group continues when a link or the host returns, and loses nothing.

**Not changed.** docs/guarantees.md promised a restart beside two lost hosts, without saying that an unreachable voter counts as lost. It does now.

| Considered, not built | Why not |
|---|---|
| Another placement | Every spread of five over three zones has a zone with at most one voter, and any zone can be the connecting one. |
| Move a vote to the connecting zone during the cut | It misses a crash at the start of the cut, and leaves an owner in the reduced zone one crash from its eviction. |
| Relay Raft through hosts that are no voters | Heartbeats and the disk's survey would need the relay too. Otherwise the new leader could not tell a crashed owner from one across the cut. |

**Test.** `TestCrashInPartitionBetweenTwoZonesStopsOnlyGroupsWithoutConnectedMajority` requires that every other group replaces the crashed voter, and that all converge afterwards.
