# Review of checkpoints, snapshots and restores

## Problem

Checkpoints let a disk live without a full replica, and departed from their design in two ways: backed replicas hold no pin, and
deletions have no log. This is an independent reading of that code for lost, wrong or old data.

## Faults

Each has a test that failed before its fix, in `blockstore/checkpoint_damage_test.go`, `checkpoint/checkpoint_test.go` or `simulation/store_faults_test.go`.

| Fault | Result | Fix |
|---|---|---|
| The store acknowledges a put, and keeps other bytes | The listing passed, and the disk was lost with its full replicas | Every object is read back before the commit |
| Bytes rot in the store, and nobody reads them | Found only by the fetch that needs them | The uploader reads a 24th of the objects each hour |
| The listing was compared with the plaintext size | An object that had lost up to 34 bytes per 64 KiB passed, and a snapshot pinned it (seed 6000705) | The exact encrypted size |
| The manifest is lost while all replicas are backed | The whole disk was unreadable | Two objects |
| A writer removes the full replica of a drained host | It deleted the last full copy after a listing, although it had no deadline | The deletion waits for a full successor, as the controller's removal does |
| A tail block is corrupt on every replica | No further checkpoint, so the tail grew until a notice lost the disk | The checkpoint records the block as corrupt |
| A snapshot has a damaged byte | Its restore emptied the disk, failed, and left a VM that could not start | Every object is read first |
| A recovery without a running host that knew the settings | The store's key and the list of images were lost, and returning hosts had them only in a fenced log | Each host keeps them in a file, and proposes those that the catalog lacks |
| The latest checkpoint of a lost cluster lacks an object | Its restore started the VM from an older one, such as a snapshot's, and reported success | The VM stays stopped, with an error |
| A slow store, or a large import | The status showed no risk; backed replicas counted as full strength | Both are reported |

## Options

**Who verifies an object.** Another host would also notice an uploader with a wrong key, but needs a second commit per checkpoint, and a state between committed
and verified in every rule about release. Reading back before the commit makes "committed" mean "was readable", also for images, which have no replica.
It costs one get per put, and as much of the downlink as the upload takes of the uplink. An upload now also yields to memory that arrives.
Its effect on upload throughput and on write p99 was not measured.

**Keeping the last full replica until the deadline** would close the remaining window, damage since the last scrub. It contradicts the release within 20 s, and
under a short notice the fetch cannot finish anyway. It was not built.

**A corrupt block in a checkpoint.** Omitting it would serve its older value. A marker is safe only if no copy has the value, because rebuilds leave
the block to the checkpoint: the uploader first asks the former hosts, every complete replica and the last checkpoint. Each later upload repeats that extent, so an overwrite clears
the marker. A restore cannot write such a block, so the record pins the last intact checkpoint meanwhile. Without that pin the fix would have made the VM unrestorable.

**The settings file is no cache.** Serving it at a start would make stale values look known, among them the cluster's version.

## What held, by reading

- **No pins.** An absent block has not been written since its bound, so every later checkpoint has it. Compaction replaces a span only by one that begins no later,
  and a backed uploader never plans below its backing. A replica that is wrongly recorded as full fails its upload on the first absent block.
  A fetch accepts a value only within the bound, so a checkpoint that is too old or from a lost future leaves the block absent.
- **No deletion log.** A collector with any committed record deletes only versions up to that record's, which can never be listed again. A rejected or timed-out
  commit deletes nothing that may have been committed. A delayed delete names an object that is never reused.
- **Forced recovery.** Versions jump to the time of the recovery, so a host with a record of the lost generation cannot delete new objects.
  One liveness flaw was fixed without a test: a replica cached the older checkpoint to which a transient "not found" had sent it.
- **Clones** have only images as origins, and an image is collected only after the tombstone of its last clone.
- **A deleting host that dies** leaks nothing: the leader of the settings finds the objects through the VM's document. A test now restarts every host.
- **Growth** beside checkpoints: a new test grows backed replicas within an absent, partial extent, and restarts them.
- **The failpoint `seeding`** is disarmed before the warm-up, and an upload asks for its priority at each quantum. Drills do begin with tails of at most 3 s of the link.

## Remaining risks

- A large disk under a deadline loses the blocks of an object that was damaged since its last scrub, up to a day. A new snapshot can share such an object.
- Objects that only snapshots or unused images list are not scrubbed, and nothing could repair them.
- A disk whose replicas are all gone can return to its checkpoint only through another cluster.
- A cluster that is lost in the seconds between the start of an import and the update of its VM's document restores a partial disk.
- A backed replica that a recovery adopts is recorded as full while it fetches, so the status overstates it.

## Found later by the simulation

Seed 8012287 lost acknowledged blocks. The store had lost two objects, one of the two full replicas under notice had lost its table, and the other had been
removed from the set after a full file system. The backed replicas asked former hosts only if no recorded replica was full, so for 57 s they asked the damaged one
alone, until the deadline took both. They now also ask the former hosts whenever no full replica is undamaged.

Seed 8000502 left a read waiting forever, with two lost objects and two former full replicas on live hosts. The seed does not replay on every machine, so this sequence is
inferred from its log. A takeover reached only the backed replica, because the file systems of both full ones had no space. It chose that replica's head, 3.100000000002d,
and so discarded the unacknowledged batch 3.100000000002e that the full ones had applied. They were removed as diverged. The previous values of that batch's blocks were then only
in the lost objects: the former hosts were asked, and their values were rightly rejected as beyond the bound. Progress limits, the first guess, played no part.
`TestTakeoverKeepsBatchOfSilentFullReplicasIfCheckpointHasLostObjects` reproduces the symptom: the overwritten block is unreadable and its neighbor is readable.
If the record has `NeedsRewrite` and no full replica is current, an attachment now waits for the silent full replicas, for at most `lossTimeout`.

Two cases remain: the loss is recorded only after the attachment has read the record, or the full replicas are silent for longer. Waiting whenever the backing is unconfirmed would cover
most of the first, but would make attachments depend on the store. Both could be closed by writing the discarded value again, which is valid only while the guest has not read the block.
Also open, by reading only: a resync with a gap from a backed source makes the target's intact blocks absent, and `mayOverwriteCopy` permits it if any trusted replica is full or confirmed.
