# A sole voter from an old data directory

**Found by** an independent test of the operator's procedures (a model). It restored the backup that docs/security.md asks for, taken
after `evac init`, on a new machine. Healthy hosts then listed 3 to 11 of 12 VMs, and a repeated create gave a name and an address an empty disk.

## Cause

In that copy the host is the only voter of all 16 shards, so it verified itself and led. That alone harmed nobody else. When it met the
cluster, its reconciler added the other hosts as learners, under replica IDs that the current history had given out already. From there:

- A current replica with the same ID took the second leader's higher term and its snapshot, because nothing in a message names a history.
- One with a lower ID was "removed" in the second configuration, which proves a removal by `ID < NextReplicaID`, and was superseded.
- In the other direction, the old copy could append the current leader's entries on top of its own applied ones.

The witnesses had logged the rollback, but it only stopped a host from counting other hosts' reports, and a sole voter needs none.

## Fix

A replica that is the only voter when its store opens runs an inquiry (`multiraft/sole_voter.go`). It asks every agent that it learns of
for a report, holds requests while one is outstanding, and sends no Raft message and no membership to a host that has not reported. Every
configuration after a sole voter's passes through its own log first, so any envelope that names a later one proves the old copy. The
replica then deletes itself, and its tombstone admits the same ID again: a group of two needs that very vote, and seeds it.

| Rejected | Why |
|---|---|
| Stop leading once a witness shows the rollback | A cluster of one host, or a VM that only ever had this voter, would never run again. It also leaves the race before the first batch. |
| Wait for the witnesses at every start | A start without `join` has none. It would add a second to each start and still fork. |
| A tombstone that excludes the ID | A group of two voters then has no majority with which to replace it. |

**Cost.** A sole voter's requests wait one round trip when an agent joins, and 2 s once if a listed agent is silent. No format changes.
What clients changed in the catalog of the isolated copy is lost with it. VMs that they created there publish themselves again.

**Tests.** `TestSoleVoterFromOldCopyDoesNotDisplaceCurrentHistory`, `TestRestartedSoleVoterServesAndGrowsBesideDeadAgent`.
