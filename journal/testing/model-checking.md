# Model checking of the handoff, route leases and the replica set

## Problem

Seeded simulation runs the real code but samples interleavings. The fences of these three protocols
matter only in rare ones, so `test/models` also checks separately written Promela models of the code with
spin, exhaustively at small size:

    go test -tags cluster ./test/models

The run took 27 to 31 s on a shared 32-core machine. The memory limits of concurrent searches add up
to at most 4000 MiB. States are stored in full, without bit-state hashing or partial-order
reduction. The verifier prints `errors: 0` even when it hits its depth or memory limit, so the test
also rejects any truncation message.

## Results

| Configuration | Size | States | Fences removed |
|---|---|---:|---:|
| handoff | 4 epochs | 271,594 | 11 |
| routelease | 4 hosts, 1 gateway, 1 takeover, 1 joint change | 9,624,301 | 9 |
| suspension | The same, with a suspension in place of the takeover | 7,929,533 | 1 |
| replicaset | 3 hosts, 2 writers, 1 write, 2 set changes | 2,272,307 | 12 |
| resync | 3 hosts, 1 writer, 1 write, 5 set changes | 2,843,635 | 1 |
| rollback | 3 hosts, 3 writers, 1 write, 1 rollback | 3,687,104 | 2 |

No complete model has an error, and each of the 36 removals gives a counter-example. Three larger
searches, of about 2 GiB and 40 s each, were run once and had no error: the handoff with 5 epochs
(18.2 million states), 2 writers with 3 set changes (15.6 million), and 3 writers with 1 set change
(14.2 million).

The invariants:

- Handoff: no two instances of one boot execute, none resumes on stale memory, and instances of two
  boots execute together only after the takeover delay has fenced the older one.
- Route leases: no packet of the old epoch passes after the takeover delay.
- Replica set: every complete replica has every write that was acknowledged or read, a read returns
  all of them, and a write that a later owner found missing never appears.

## Abstractions

- Only safety is checked. A crash, freeze or partition is a process that is not scheduled.
- Raft is an atomic state machine, except in the lease model, which has append, truncation, commit
  and apply. Forced recovery of a group is not modelled.
- Handoff: commands apply at any later time, any number of times. Each epoch has its own host.
  Memory is either the latest of its boot or stale; page transfer and post-copy are not modelled.
- Leases: time is before the commit, after it, or after the takeover delay, which assumes the 5%
  bound on clock rates. One heartbeat is in flight at a time.
- Replica set: each batch writes its own block, one rebuild runs at a time, and a survey, a copy and
  a read with its probe are one step each. Checksums, deletion of replicas and a second attachment
  under one epoch are not modelled. Rollbacks during rebuilds, several batches in flight
  and newer state counts are in [the review of the trust rules](../disks/replica-trust-review.md).

## Findings

1. **Fixed: held guest-to-guest packets escaped the lease.** The gateway checked the sender's epoch
   and then held the packet for up to 3 s while the destination had no route. It could be delivered
   after the sender's successor had booted. The gateway now checks again when it retries a held
   packet. `NO_HELD_PACKET_CHECK` is the old behavior.
2. **Fixed: a superseded writer could verify a rolled-back replica** (`NO_WRITER_VALIDATION`).
   A rollback also lowers the fence. If a request of the owner of that older epoch then arrives and
   fits the chain, `WriteBatch` marks the replica as verified. An owner that attaches while the other
   replicas are silent trusts it alone, removes them, and serves old data. An unverified replica now
   reads the record before it accepts a batch. The `rollback` configuration assumes that the
   rolled-back replica is not the only one left.
3. **Limit: a gateway can freeze between the lease check and the device write**
   (`FREEZE_BEFORE_DEVICE_WRITE`). That one packet leaves after the takeover delay, as a packet that
   the network delays would. Guest-to-guest packets in the unflushed batch do the same.
4. **A migration epoch must be prepared only once** (`NO_LOCAL_LAST_EPOCH`). `CommitMigration` is
   idempotent, so a second target instance of the same epoch would also be told to resume. The code
   is safe because the source's local `LastEpoch` covers every prepared migration and the transport
   delivers a request at most once. A retry of the prepare request needs a new argument.

## Discards and resyncs

The replica model had assumed what the code got wrong in [merges](../disks/merge-sources.md) and [discards](../disks/replica-discards.md): a survey was one step, nothing was
discarded, no resync began beside a tail holder, and a pair of replicas counted as a copy whether or not `canMergeWith` accepted it.

| Configuration | Adds | States | Rules whose removal gives a counter-example |
|---|---|---:|---|
| `discard` | A controller that gets one answer at a time, beside two writes and a restart or rollback | 1,766,205 | The repeated request; a lagging replica counts as a copy |
| `copy-floor` | Any addition; `canMergeWith` must accept the pair | 350,541 | A rebuilding replica is a source; [a tail holder may be ahead](../disks/tail-holder-ahead-of-source.md) |
| `copy-floor-gap` | The same with two writes | 1,924,853 | `GapStart` |
| `merge-resync` | A merge from a source in a resync, across a takeover | 5,141,383 | The source reports its whole progress; no block after `Base` is installed |
| `verification` | The [fence of a verification](../disks/rollback-during-write.md), without an assumption about open rounds | 3,762,427 | The seal at a new version; confirmations count under one version |

The second found a lost disk in the code. Together they take about 45 CPU seconds. `NO_SOURCE_RETENTION` is gone, because the model now permits what that switch permitted.

With the bound on installed blocks, the chain check of a merge had no counter-example in 16 million states with two writers, or 8 million with three: a
batch of the model overwrites nothing. `merge` therefore keeps the stricter rule under which a merge gives up no block, without the bound. The writer's discards,
ranks, notices and a fourth host are not modelled, and the controller's verification is still one step.

## Wrong guesses

- A counter-example with three writers looked like a discarded write that reappears. It was a model
  error: Promela passes `inline` arguments by name, and the callee reset one of them.
- The first counter-example for finding 2 relied on a read that the real probe rejects, because the
  model omitted its comparison of progress. With the comparison the error remains, by another trace.
- Two fences looked redundant at the default size. The empty batch of an attachment matters only
  with a third writer, and the version check of a promotion only with more set changes.
