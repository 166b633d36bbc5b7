# Consensus: one event loop and one writer

## Problem

A host runs 135 to 225 Raft replicas. They are almost always idle, but one proposal is inside every
VM's pause, and hundreds of agents share a machine in drills.

## Options

- **A worker pool with a mutex per replica** was the starting point. It was not built. A heartbeat
  round costs about 7 µs per group, so one core suffices, while the pool would need locking for
  the write order, the peers' watermarks and the rule that `Settled` is published before a send.
- **Synchronous `Ready` handling** makes the leader sync before it sends, or blocks all groups
  during a sync. Not built.
- **One loop with `AsyncStorageWrites` and one writer** was chosen. Changes accumulate in one batch
  while the previous one is being written. State is a copy-on-write B-tree, so queries and local
  views run outside the loop. Applied entries are deleted in the batch that applies them.

## Measurements

| Quantity | Result | Source |
|---|---|---|
| Proposal, 5 ms one-way latency, 3 ms fsync | exactly 13 ms | virtual time |
| Proposal, 3 nodes in one process, real files, loaded machine | 1.2 ms (one run) | `BenchmarkPropose` |
| Go heap with 225 replicas, transport included | 4.6 MiB per host | `BenchmarkPropose` |
| Crash of a quiesced leader until the next commit | 1.4 s | virtual time |
| Slowest proposal across a leader transfer | 3.7 ms | virtual time, 0.1 to 0.5 ms latency, no fsync cost |
| Replacing the leader's replica | 9 to 11 ms | the same |

## What went wrong

- A restarted member was never listed as unverified. The leader's heartbeats were lost with the old
  connection, the member's match index was still current, and the group quiesced. The member's own
  verification probes now mark it.
- The leader first kept ticking while a member was being verified: 66 messages per group and
  restart. Quiescing at once, with a timer for the listing, gives 36.
- A random fault test did not reach the case in which only the removed voters learn the last commit
  of a joint change: it passed with the commit hint deleted. A scripted test covers it now.
- Sleeping in every simulated fsync hung the simulation. It now delays only WAL syncs of a running
  node. The probable cause is a Pebble mutex, on which waiting does not advance virtual time.
