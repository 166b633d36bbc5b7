# What remains before the new disk protocol becomes the default

Writes, reads, discards, growth, imports, takeovers, changes of members, fills, deletion and the closing of a dead writer's log work under
[the switch](protocol-switch.md). [The replica's side](replica-side-gaps.md) lists its own gaps.

## Missing on the side of the writer, the leader and the record

| Subject | What is missing |
|---|---|
| Checkpoints | A checkpoint does not count for invariant 7, in the code or in the model. |
| Handoff | `Device.Stop` and `AttachAfterHandoff` exist, but no migration carries the final stamp. The target runs an ordinary takeover. |
| Damage | A disk with a block that no copy has, beside one silent replica, is reported as lost as a whole. |
| Placement | The leader ignores `diskrisk` when it rebalances, does not move a fill to a host with a shorter queue, does not delay the replacement of a small disk during migrations, and does not avoid a zone that the writer cannot reach. The forecast counts a last copy at its full size. |
| Deletion | A silent replica leaves the record only beside two complete ones. Twelve listed replicas with one complete copy would block every addition. |
| Reports | `Replica.IsLagging` reaches neither `evac status` nor the metrics. No failpoint keeps a stale device writing, which the fencing drills need. |
| Availability | [One restarted member of two](last-member-after-a-restart.md) is not trusted. Nothing keeps the group's leader outside the log, so a crash of that host stalls writes until an election. |
| Speed | Nothing was measured. Each entry is one message per member, is not compressed, and does not wait for the rest of its extent. A takeover sends the recovered entries also to members that have them. |

## The gate

| Condition | State |
|---|---|
| Every regression test and script of a lost disk passes, or has a successor that an independent reviewer finds as strict | Not begun for the tests of `blockstore` and the scripts. A part of the simulation [has run](#simulation-tests-under-the-switch) under the switch. |
| 10,000 new seeds with aimed crashes, many extents and stalled copies lose nothing | 1,200 seeds of `TestRandomFaults` served no wrong value. One lost a block, after three destructive faults, and [29 more stayed unavailable](last-member-after-a-restart.md). Their disks have 8 extents, and they have no corrupt blocks, no object store, and no revoked host that ends. |
| The tests catch the model's 17 mutations in the real code | [Done once](apply-after-commit.md#the-same-mutations-in-the-code). CI does not repeat it. |
| 200 states of the previous release convert with every acknowledged block | [Done once](conversion.md#results) for 240 states of its disk service, of which 7 are unavailable under both protocols, and for the recorded clusters without an object store. None is kept as a fixture, and none is from the simulation of whole agents. |
| An independent test of the real programs | Not begun. No flag selects the protocol. |

## Simulation tests under the switch

One run with `EVAC_SIMULATION_DISK_LOG=1` covered the files on evacuation, failures, transfers, resizing, agent restarts, partitions and releases. 47 tests passed before a panic ended it. Four failed:

| Test | Symptom |
|---|---|
| `TestSecondSignalStartsNoDrain` | One VM does not boot while the last of five hosts stays down. A log of two members would explain it; that was not confirmed. |
| `TestRecordedLastHolderIsNotReleasedAfterRestartWithoutVotes` | The VM never reaches the state that the test waits for. Not analyzed. |
| `TestRecordedLastHolderIsNotReleased` | The test panics, because it finds no other host for its API calls. Not analyzed. |
