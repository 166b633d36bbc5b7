# Budgets for hedges, relays and lookups

## Problem

Nine agents on six cores had 900 VMs, and the three hosts of one zone crashed. Every group kept its majority, yet the cluster never recovered: after
180 s, 25 of the 60 running guests answered, although 40 had never been on a lost host.

A late answer created more requests. Each request to a group that was not answered in time caused:

| After | Extra work | Repeated |
|---|---|---|
| 200 ms | A hedge to the next voter | Every 200 ms, until all voters were asked |
| 200 ms | A probe of every voter, and a relay through each one that answered | Every 500 ms |
| 500 ms | A lookup, which asks all 16 catalog shards, even if the host is itself a voter | Every 500 ms |

Every 30 s the reconciler also started a goroutine for each VM without a leader. It made a lookup and, if that timed out, 16 linearizable reads, each with
the extra work above. The passes overlapped.

## Options

| Option | Assessment |
|---|---|
| Skip the lookup for local groups | It fits this case only. A stale local replica of a group that has moved needs the lookup, and requests to other groups would still multiply. |
| Earn retries by successes, as gRPC does | After a zone loss nothing succeeds until the hedges have found the new leaders. |
| Batch all lookups of an agent into one call per shard | It bounds lookups without a constant, but a dead shard host delays the next batch, and hedges and relays stay unbounded. Not built. |
| One token bucket for all extra work | A lookup costs 16 calls, so lookups would starve the hedges, and hedges the relay that a partial partition needs. |
| One token bucket per kind, and no budget for what a request cannot do without | Taken. |

A hedge is free if liveness suspects every host that has not answered, or if it follows a hint at the leader. A lookup is free, within 32 at a time, if every known host has
failed or lacks the group. So a request always makes progress after a crash, and waits if its peer is only slow. Two orphans are resolved at a time.

**A wrong first rule.** The first lookup of a request to a remote group was free, because its hints might be stale. The unit test then counted 1,047 lookups for
1,000 late requests. A host that has yet to answer now counts as a reason to wait.

## Results

The script is `test/bugs/fixed/collapse-after-zone-loss.sh`. The machine was busy with other work in all runs.

| Build | Recovered after | Largest agent |
|---|---|---|
| 5e8de8cd | Not in 182 s | 893 MiB |
| Budgets, with the first rule for lookups | 89 s | 369 MiB |
| b8530d40 | Not in 199 s; 57 guests answered | 456 MiB |
| fca865a4, three runs at once on separate cores | Not in 184 to 189 s; 39, 57 and 58 guests answered | 363 to 367 MiB |

The budgets bounded the memory, and most lost VMs restarted, but the one success did not repeat. [Profiles of that state](overload-control.md) found the rest.
