# Standby traffic through the object store

## Problem

The target is $8 per host and day for repair, standby, migration and the store. By the arithmetic of docs/standby.md, fills between zones alone were
$14 at three revocations a day, and had no limit at all. Traffic to and from the store is free, and one put with one get costs as much as 270 KB between zones.

## Options

| Option | Verdict |
|---|---|
| Copies only in the owner's zone | Free, but a wave takes a third of a zone; see standby-holders.md. |
| Keep the copy in the store, and load it at a notice | No holder, but no resident copy either, and the store's quota would be on the evacuation's path. Not built. |
| **Use the store only as the path to the holder** | Chosen. Holders, verification and adoption do not change, and a failure of the store costs only money. |

Patches stay direct, because each needs a round trip for its signatures.

## Runs

All have nine hosts, 114 VMs and three revocations, one run each. Bytes are those of the standby class between zones, multiplied by the scale.

| Version | Scale | Quiet, GB per host and day | Per revocation, GB |
|---|---|---|---|
| Fills only, packs from 256 KiB, 20 s timeout | 1024 | 576 | 9 |
| The same | 128 | 419 | 68 |
| No timeout, the smallest pack follows the budget, whole-page refresh too | 128 | 42 | 0 |

The three changes of the last row were not measured separately.

- **The timeout was wrong.** At scale 1024 two thirds of one host's fill went directly. A pack waits behind checkpoints and repair for the link, the timeout
  counted that wait, and so the billed path was taken exactly after a revocation. A test with a busy link sent 82% directly, and now under 10%.
- **A fixed smallest pack does not scale.** At scale 128 nearly every later pass of a fill was below it. It is now a part of the budget between zones, which
  drills scale, and which an operator raises where that traffic is cheap.
- Relaying the refresh gains less than expected: $3.65 of bytes became $2 of requests, because each VM sends a pack for its fill and one for its
  refresh every 5 s. One pack for both, or a longer interval, would halve that. Not tried.

The last run had an evacuation ratio of 0.175 and the one before 0.111, with a warm-up of 120 s instead of 180 s and revocations 50 s apart instead of 80 s.
Whether the relay contributes is not known.

## Without a store

Direct fills take from a token bucket: twice the host's memory at its start, and then the daily budget. That changes nothing in ordinary operation, where they
still cost $14, but a loop of lost holders can no longer multiply it.

## A store with a quota

`throttled-store` limits the downloads of the fleet to 100 Gbit/s. Its first run saved every VM and released every host within 11.7 s, but failed its final checks:
all 60 guests read their whole disks while replicas were still fetching, and two reads waited over 60 s. Two things changed. The drill now waits for the fetch
before those checks, as its definition of convergence requires. And a throttled request that is not background work now repeats for 10 s, where it gave up after
three attempts and waited for the replica's backoff. The second run passed, and was converged after 377 s. Because of the first change, no drill shows what the second gains.
A throttled replica also copies from a full one: 226 and 284 MB per revocation at scale 2048, which is $9 to $12 at full size. A quota that is too low costs money.
