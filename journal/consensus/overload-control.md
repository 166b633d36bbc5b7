# Overload control: why a zone loss did not end

## Problem

With [budgets for hedges and lookups](retry-budgets.md), nine agents with 900 VMs on six cores still did not recover from the loss of a zone. After 113 s, 55 of 60 guests
answered. 14 of 900 disks had been rebuilt, although the leaders had proposed 2,750 removals of replicas and 1,170 additions.

## What the profiles showed

Four agents were profiled three times each. They had about 3,000 goroutines, most of them runnable or queued for one mutex.

| Finding | Evidence |
|---|---|
| Every reader of a host's status took the mutex of the heartbeats | Over 1,700 goroutines of one agent waited in `GetStatus`. A heartbeat queued behind them, and a contended Go mutex is passed on once per turn of the run queue. |
| The reader of the heartbeats called the subscribers | The reconciler's callback waited for its own mutex, for which 216 goroutines were queued. |
| Each VM and each disk had a goroutine that repaired it at once | 150 steps of each kind shared two processors, timed out together, and began again. |
| Two handlers visit every local replica, and each step called them on several hosts | 27% of all CPU time. A handler ran to its end after its caller had given up. One of them also served as a ping. |
| Each disk with a waiting rebuild looked for a better host every 1.5 s | It called one of those handlers on up to 16 hosts. |

**Wrong guess:** that some retry still multiplied. No request had more than a constant number of copies. The work was quadratic in a host's VMs, and most of it was thrown away.

## Options

| Option | Assessment |
|---|---|
| Read statuses from immutable snapshots | Taken. A reader no longer advances the monitor's clock, so a timer that is late counts even less as a peer's silence. |
| A read-write mutex | Readers that are woken hold it until they have run, so the heartbeat still waits for a turn of the run queue. Not built. |
| 16 slots per kind of repair step, each held for at most 1 s | Taken. A host of the usual density leads 15 VMs and never waits. Failover takes no slot. |
| Slots without a time limit | Sixteen groups without a quorum would block the repair of all others. Not built. |
| Admission by the scheduler's latency | It sees only the local host, while the overloaded one is often the callee. The simulation cannot run it. Not built. |
| Run the expensive handlers one at a time, and skip calls that were canceled | Taken, as `Method.IsSerial`. |
| Cache the answers of those handlers | Concurrent repairs would see the same load for longer, and choose the same host. Not built. |
| A budget for the search for a better host | Taken, except for a disk without a lasting copy. |

## Results

`test/bugs/fixed/collapse-after-zone-loss.sh`, on six reserved cores of a machine with a load average of over 60:

| Build | Guests that answer at the first check | Recovered after | Largest agent |
|---|---|---|---|
| Before | 40 of 60, at 15 s | Not in 113 s | 329 MiB |
| All changes | 60 of 60, at 10 s | 20 s | 207 MiB |
| The same with [relays](relays.md), three runs in a row | 52, 51 and 45 of 60, at 14 to 15 s; all by 22 s | 32, 32 and 43 s | 226 MiB |
| The same with the new disk protocol, one run | 60 of 60, at 11 s | 22 s | 227 MiB |

The changes were not measured alone. The load average was 145 to 233 in the three runs in a row, and the two builds were not timed alternately.
