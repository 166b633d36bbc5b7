# Suspension instead of a restart

## Problem

A VM for which no host had room at the deadline lost its memory, although most of it already lay in a standby copy. A VM of a high priority was also stopped while lower ones
that had arrived seconds earlier kept their room, because preemption ended at a migration's cutover.

## How to commit it

| Option | Verdict |
|---|---|
| One command after the upload | Rejected on paper. An agent that adopts the paused guest cannot know whether that command is still in flight, so it needs an epoch to fence it |
| **A migration whose target is a file** | Chosen. `BeginMigration`, its abort, the lifecycle's steps and the adoption apply unchanged. Package `lifecycle` has no new state |
| The resumption as an incoming migration | Rejected. It has no source to abort it. As a boot on loaded pages it gets the disk's takeover and the wait for route leases from the boot |

The first `Resume` was idempotent for its epoch. A late record could then start a second guest under that epoch, whose proposal also succeeded. It now has a random ID, as `Boot` has.

A holder frees a saved state only on a record that excludes it for good (`MayNeedCopy`). A lease would lose it while the VM's group has no leader. Each copy has a move count,
because a holder cannot otherwise tell a move to it that is pending from one that is past.

## What the holder must prove

Standby copies are hints: an eviction loses pages, and a patch can miss. A migration repairs that from its source, but a saved state has none.

| Option | Verdict |
|---|---|
| Trust the owner's page sets, and verify at the resumption | Safe, but every wrong hint loses the VM, and evictions are frequent during a wave |
| The holder hashes each refresh | 32 MiB per 16 GiB and CPU time in quiet periods, for a rare event |
| **The holder verifies its file while the guest still runs** | Chosen. It costs one read of the file, as a prefetch does, and needs no page set |

The manifest has one hash per block of 64 pages, 1 MiB for 16 GiB, because a single wrong page loses the state anyway. Hot pages are sent once, after the pause: its length does not matter.

## A restart of the holder's agent

The file's key must not reach a disk, so the VM's record cannot have it: Raft logs are not encrypted. The keeper holds the key and the manifest in memory instead,
and the file gets a name that the start spares. No sync is needed, because a reboot ends the key anyway.

## When to begin

A suspension ends the hope of a live move, so it begins late: at three times its predicted duration, and 1 s before the guest would be shut down, so that a failure still leaves a clean shutdown.
The first version promised a suspension whenever another host existed. A guest whose standby copy no disk had accepted was thus warned of its restart only 1 s before the shutdown; that refusal now counts.
A VM may suspend others from twice that time on. Doing so at the notice would stop bystanders while a replacement host is still booting.

## Highest priority first, without a queue

No node sees all suspended VMs. Each group's leader searches once a second, and holds its reservation for 1.5 s before it uses it. A higher priority takes such a reservation with the
existing rule of the ledger. If the race is still lost, the higher VM suspends the lower one, so the order is only an optimization.

## Not built

- A saved state in the object store. A [second copy](second-copy-of-a-saved-state.md) came later.
- Patches in a save. Stale pages are sent whole.

## Results

All with the disk log, one run each, on a loaded machine.

- `scenarios/late-capacity.yaml` on real processes (9 hosts, 36 VMs, scale 1/256, 6 cores): `memory_kept_fraction`
  1.0 (12 of 12), `live_fraction` 0.75, no restart, no broken connection. Each of 6 suspensions took 0.15 to 0.48 s
  and sent 0.6 to 2.6 MB of 32 MiB. The VMs resumed 6 to 10 s after the new hosts were started.
- One emulated QEMU guest resumed with its Redis connections and all 556 acknowledged writes.
- `full-fleet` and `zone-reclaim-tenth` were not run with suspension.
