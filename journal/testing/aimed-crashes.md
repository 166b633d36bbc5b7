# Crashes aimed at changes of a replica set

## Problem

The [random simulation](simulation-removals.md) passed 10,000 seeds on a release that lost disks to one crash. Its disks had one extent, so a resync took milliseconds,
and every crashed host returned before the check, which healed the disk.

## Draws

A quarter of the seeds runs a second cluster for episodes 5 to 7 (`random_replicas_test.go`). It has three to seven hosts and two disks of three extents, on links of
50 to 200 kB/s, so a copy takes 1 to 7 s. An episode takes one to eight steps. Each begins or ends an isolation, a restart, a stall, a full volume or a drain of a holder, and
waits for the removal, discard or resync that follows. Then a complete holder crashes, and stays down until the check has ended.

## Check

Every disk must complete a request within two minutes, unless a group of its VM has no leader. The failure says whether the running hosts' files together hold every acknowledged
block; after one crash they must. An operator runs `evac vm recover` only if every running complete replica and tail holder has restarted. The disk must then return with every write.

## Result

| Code | Draw | Seeds, with `EVAC_SIMULATION_EPISODES=5,6,7` | Failed |
|---|---|---|---|
| 6ef76d0 | Faults at random times, and only the crash aimed | 102 from 12000000 | 12000052 |
| 6ef76d0 | Every step aimed | 400 from 12001000 | Lost: 12001008, 12001112 (also after `evac vm recover`), 12001174, 12001220 |
| 6ef76d0 | Final | 200 from 12060000 | Lost: 12060075, 12060150 |
| 6ef76d0 | Final, ported again by another developer (a model) | 300 from 13100000 | Lost although the running hosts had every block: 13100046, 13100186, 13100212. Unexplained restart: 13100166 |

A seed repeats only with one binary, so a port of the harness needs its own batch.

## Wrong guesses

- Links of 600 kB/s made copies too short, and independent faults seldom overlapped.
- The first check allowed the operator only for a disk that is reported lost. One restarted holder beside a dead one blocks the start without that report (seed 12020433, and four of
  the 400 above).
- It then demanded a return without the operator if hosts that had kept running held every block. Nothing proves a removed copy current (seeds 12060196, 12060246).
- `evac vm recover` needs the catalog, which a restart beside the dead host can stop (seed 12060345).
- Leaving out every crash after a takeover's removal avoided the open bug, and also every lost disk on 6ef76d0, in 250 seeds.

## A lost block

Seed 12001174 lost a block, and the code with the other fixes did too. The VM's host is a holder, and is cut off with a write that only it has stored. The takeover discards that write and removes
this second-last complete replica. Its copy no longer has the acknowledged value of the block, and the tail holder never had it. If the last complete replica crashes before its copy ends, the block is corrupt.

The [undo log](../disks/undo-log.md) has since fixed that.

Not drawn with these disks: writes of whole extents, damage, notices that end a host, and a second host that stays down.
