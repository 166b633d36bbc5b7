# Review of the rules that trust a disk replica

Three things had no model: a new rebuilding replica that confirms a restarted one, the takeover with several batches in
flight, and the record that a recovery reconstructs. The first two are now in `test/models/replicaset.pml`. The
confirmation rule itself held, and each of its three conditions is necessary.

## Searches

| Configuration | Writers | Batches in flight | Faults | States | Mutations that fail |
|---|---:|---:|---|---:|---:|
| pipeline | 2 | 2 | 1 set change | 1,269,096 | 2 |
| confirmation | 2 | 1 | Rebuild, removal, rollback | 4,323,555 | 4 |
| pipeline-rollback | 1 | 2 | The same | 1,112,039 | 4 |

With three batches, the first and the last took 16.9 and 13.6 million states. They ran once, before finding 2 was in
the model, and had no error. The code has up to four. Not modelled: a rebuilding replica as the head of a takeover, the
witness file, and two writers with both a rollback and several batches.

## Findings

| | Fault | Fix |
|---|---|---|
| 1 | A rollback loses the seal of a rebuild. A writer that has not heard of the new replica acknowledges a batch without it. | An unverified replica compares the set version with the record, and a verification sets its fence. |
| 2 | A takeover repeats a batch that a rolled-back replica has. That verified the replica without raising its fence, so the old writer passed. | Every accepted batch raises the fence, at least in memory. |
| 3 | A replica confirms batch 3, its answer to batch 2 is lost, and it is rolled back. The repeated batch 2 verifies it, and batch 3 is acknowledged. | A repeated request invalidates that replica's later confirmations. |
| 4 | A paused controller adds a host that another has added and removed since. The replica has missed batches, but still counts as new. | The addition skips such a host. |
| 5 | A reconstructed record named a removed copy and omitted the rebuilding replica that had the later writes. | It names both, and refuses a copy that another replica proves to be old. |
| 6 | A restart right after an adoption made the replica predate its addition. | The recovery seals it. |
| 7 | A rebuild stored a corrupt block under the stamp of its own start, so no removed replica could repair it. | It keeps the source's stamp. |

The model has mutations for 1 to 3. Finding 7 helps only if the source still knows the stamp. After the loss of an entry
page, a later write to that extent hides whether the removed replica's blocks are current.

## Open

The controller verifies a restarted replica without a seal (`VERIFY_DURING_ROUND`). If the replica was rolled back after
confirming a batch that has reached no other, the writer can still acknowledge that batch. The replica is then verified
and lacks it until the next round. Closing this needs a new set version for each restart of each disk's holders, and
confirmations that count only under one version. That was [done later](rollback-during-write.md).

## Wrong guesses

- Three mutations passed at first. The configuration never started a rebuild, and lost no response.
- After the fix of finding 2, the seal of a takeover's survey is redundant in the model, because the merged batch repeats
  it. `NO_ATTACH_FENCE` removes both, which is the behavior that it had before.
- A resync seemed to overwrite an intact block whose data is corrupt at the source. It does not: equal stamps are not copied.
