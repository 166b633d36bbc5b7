# A partition between two zones restarted healthy VMs

A [relay in the transport](relays.md) has replaced the rules for cut links in this entry.

**Found by** an independent check of client histories (a model). With zones b and c cut from each other, and zone a reaching both,
2 to 5 of 12 evacuated VMs were evicted from their healthy targets, and up to 5 of 12 that never moved.

## Cause

An eviction needs a majority of the voters, but the leader chose those voters on its own view. One in zone b replaced the voters of
zone c, and the new majority confirmed its view. A migration also committed through a relay to a target that this majority had lost.

## Fix

- Before it replaces a silent voter, the leader asks the others for their contacts. A voter that any of them hears stays, and the
  leader then only fills vacancies.
- It gives the leadership to a voter with strictly more contacts. Without that, a leader in b could replace leaving voters of c only by hosts of a and b.
- Voters follow the disk replicas, so even a leader that hears everybody could give one zone the majority. Before such a change it checks
  for a cut link among the voters. This was added after one failure of the test with three voters; that cause is inferred, because the log was not kept.
- A target must get fresh heartbeats from half of the voters before the pause.

| Tried or considered | Result |
|---|---|
| Confirm a voter's silence as that of an owner | Not built: it adds up to 0.6 s to each repair after a crash. Contacts end after 1.5 s, so at 4 s all voters agree in one round trip. |
| Let any voter veto an eviction | Rejected: an owner that most voters have lost may reach no copy of its disk, and would never restart. |
| Accept a target that is not suspect | A link that was cut under 1.5 s earlier passed, and the VM was evicted. |
| Only keep the disputed voters | A disk group kept a revoked voter for good: its leader refused every target that dropped a working voter beside a suspect one. That guard now covers only silences that the caller cannot have known. A group that cannot reach a new host promotes the caller and hands over to it. |

**Cost.** One round trip before each replacement of a failed voter and before each pause, and a poll every 2 s per group while a voter is silent.
If the only voter in the connecting zone crashes during the partition, the group has no majority until a link returns. It needs cluster version 3.

**Tests.** `TestVotersDoNotFollowReplicasIntoOneZoneDuringPartition`, `TestPartitionBetweenTwoZonesRestartsNoVM`, `TestMigrationRefusesTargetThatMostVotersCannotReach`.
