# Commands that destroyed the only copy

**Problem.** `evac vm delete` of a VM with a lost disk needed no flag without a terminal, and erased the only checkpoint within a minute. `evac apply --allow-replace` with an unbootable image
deleted the snapshot that was taken for the rollback, and exited with 0. Both were reproduced with real processes.

## Which calls need consent

Every disk is the only copy of itself, so that rule alone would break each script that deletes a VM. The rule is instead that a call must not destroy more than its caller can see.

| Call | Destroys | Verdict |
|---|---|---|
| `DeleteVM`, `ReplaceVM`, `apply` with a working disk | What it names | Unchanged |
| The same with a lost disk or a blocked recovery | Checkpoints, and replicas on hosts that are down, of a disk that the caller believes to be gone | Needs `accept_data_loss` |
| `ReplaceVM` | Snapshots, which the manifest does not mention | They are kept. |
| `RemoveHost` | The way back for a host that is down, and so its replicas | Needs `accept_data_loss` if one belongs to a lost disk |
| `DeleteRetainedObjects` | Possible only copies, by definition | Always needs it |
| `ImportDisk`, `RestoreSnapshot` | The disk that they name | Unchanged. Both already refuse a lost disk. |
| `DeleteSnapshot`, `DeleteImage` | What they name. Clones keep the objects of an image. | Unchanged |
| `RetireKeys` | Nothing: a host that was down returns with a new token. | Unchanged |

`--yes` is no consent, because scripts already pass it everywhere. A disk works if a host with a complete replica answers a call. The record alone is not enough, because a disk whose whole group is down is never recorded as lost.
If no such host answers but gossip still has one alive, the call fails as unavailable, so that a script repeats it.

The first check of `RemoveHost` trusted gossip for the other replica hosts, and skipped the catalog shards that did not answer. Its test failed in 2 of 3 runs of another branch, once with a removed host.
Both shortcuts are wrong when many hosts have just failed, which is when the check matters. It now makes the same calls as a deletion, and fails without a complete list of the VMs.

## Retention is written first

The collection can learn of a deletion from a tombstone alone, after an outage. So the head says what to keep before the deletion is proposed, and the call fails if that write does.
The alternative was to keep everything for 7 days whenever the head lacks the deletion. That needs no refusal, but it cannot recover the list of snapshots, which ends with the disk's record.

## Snapshots of a replaced VM

| Option | Verdict |
|---|---|
| Pins in the new disk's record | Their versions and stamps belong to another disk, and a recovery may fall back on a pin. |
| The list in the VM's record | Up to 512 entries would travel with every summary and migration. |
| Pins in the head of the deleted VM, whose ID the new record has | Chosen. The commands for holds and reservations are applied to the head unchanged, under a conditional put. |

A trap: `DestroyVM` also destroys the failed attempts of a replacement, whose records name the same predecessors. If it released their snapshots, the attempt that succeeds would have none. Only the API's
deletion releases them. If that fails, `evac cluster retained list` shows them.

`apply` now waits for the probe of a replacement, and starts no further replacement after one has failed. Before it prunes, it waits for the probes of all VMs. Without a probe, nothing tells an unbootable guest from a quiet one.

**Tests.** `TestLostDiskIsDeletedOnlyWithConsentAndKeepsItsCheckpoint`, `TestHostWithACopyOfALostDiskIsRemovedOnlyWithConsent`, `TestReplacementKeepsTheSnapshotsUntilTheyOrTheVMAreDeleted`,
`TestSnapshotsOutlastAnOutageDuringTheirReplacement`, `TestApplyFailsAndReplacesNoFurtherVMIfAReplacementNeverPassesItsProbe`.

## A snapshot during a replacement

An independent tester (a model) took a snapshot between the replacement's first write of the head and its deletion, and then failed the store. The deletion ignored
the failure of its own write, and destroyed the only record of that snapshot.

A replacement that inherits snapshots now checks that the head has them all before the disk's record goes, and otherwise stores them. It waits while it can do neither. That delays the new VM, but only for an outage that
begins within the replacement, which is refused during one. Letting each snapshot add itself to the head would avoid the wait, but needs a mark in the head that a failed replacement would leave behind.

That still lost the snapshot if the disk's group was silent for 8 s after the deletion. A longer wait would only move the limit, and an endless one leaves the name without a VM. So the snapshots are now known before the commit:
each one changes the revision of the VM's record before it is acknowledged, the deletion is conditional on that revision, and it carries the snapshots that the head lacks. A silent group then refuses the replacement, or no longer matters.

**Tests.** `TestSnapshotDuringAReplacementIsInheritedDespiteAnOutageOfTheStore`, `TestSnapshotDuringAReplacementIsInheritedFromASilentDiskGroup`.
