# The drills of version 2, run by run

The machines are those of [docs/performance.md](../../docs/performance.md). Groups had five voters unless noted. No run lost an acknowledged write.

## Real size

A large machine, seed 1, in this order. The wait is the time for which all vCPUs waited for the hypervisor; at 4c9d779 it covers both scenarios.

| Commit | Wait, s | Scenario | Ratio | Pause, request p99, ms | Disk write p50, p99, ms | Sent, GB |
|---|---|---|---|---|---|---|
| a4cf1d5 | 4 | `real-size` | 0.845 | 30, 23 | 4.0, 1,301 | 24.9 |
| 4c9d779 | 1,654 | `real-size` | 0.313 | 117, 254 | 9.5, 101 | 4.9 |
| | | `real-size-heap` | 0.889 | 58, 63 | 3.2, 42 | 1.0 |
| a4cf1d5 | 508 | `real-size` | 1.695 | 85, 2,777 | 6.4, 10,228 | 23.6 |
| 4c9d779 | 225 | `real-size` | 0.422 | 89, 286 | 3.4, 111 | 4.3 |
| | | `real-size-heap` | 0.433 | 42, 59 | 3.0, 1,241 | 1.0 |
| a4cf1d5 | 708 | `real-size` | 0.846 | 35, 23 | 4.4, 1,282 | 22.6 |
| 4c9d779 | 13 | `real-size` | 0.238 | 57, 33 | 2.9, 24 | 4.7 |
| | | `real-size-heap` | 0.391 | 28, 24 | 3.3, 31 | 1.0 |

Only the last run passed. A fifth of the bytes cross the link, so it is no longer the limit. The [profiles](../migration/resident-standby.md) point to CPU time:
both ends still hash every page after the notice. [Later traces](verification-speed.md) followed that up.

## Fault scenarios

| Scenario | Commit | Seeds | Pause p99, ms | Verdict |
|---|---|---|---|---|
| `filled-disks` | 525c678 | 101 | 113 | Passed |
| | 5211ff4 | 2027, 2036, 2039, 2042, 2045 | 115, 103, 92, 91, 84 | **2042 restarted two VMs** ([cause](../disks/last-copy-scheduling.md#two-changes-of-target-were-not-enough)); 2027 needed 113 s |
| | e25f104 | 2042, 3027, 3036, 3039, 3045 | 94, 98, 83, 142, 134 | Passed, in 48, 41, 39, 95 and 39 s |
| The same at scale 1/1536 | A draft of ea987d4 | 2 | 341 | **Failed** the pause limit |
| `last-copy` | 5211ff4 | 2053 to 2057 | 74, 99, 75, 120, 88 | Passed |
| | 9ef85b3 | 3005 to 3007 | 41, 46, 60 | Passed |
| `repeated-waves` | 5211ff4 | 2048 to 2052 | 67, 55, 56, 68, 51 | Passed |
| `faults` | 5211ff4 | 2053 to 2057 | 105, 112, 55, 99, 107 | Passed |
| `capacity` | 5211ff4 | 2048 to 2052 | 118, 162, 79, **200.5**, 155 | **2051 failed** |
| | 9ef85b3 | 2048 to 2052 | 122, 92, 89, 149, 98 | Passed. The machines differed, so the gain is not proven to be that commit's |
| The last four, with three voters | 5211ff4 | 2031, 2011, 2031, 2031 | 54, 100, 40, 62 | Passed |
| `half-failures` | 5211ff4 | 2030, 2130 | 87, 39 | Passed |
| `lost-voters` | 5211ff4 | 2030 | | Passed, restart in 6.8 s |
| `missed-deadline` | 525c678; 5211ff4 | 101; 2030 | **211**; 138 | **Failed** the pause limit; passed |
| `filled-disks`, `last-copy`, `repeated-waves`, `faults`, `capacity` | 78bda14 | 9001 | 135, 53, 73, 74, 59 | Passed. `filled-disks` evacuated in 98 s |
| `half-failures`, `partition-timeout`, `agent-restarts` | 78bda14 | 9001 | 39, not noted, 2,655 | Passed. The last kills agents during migrations |

## Waves

| Scenario | Commit | Machines | Seed | Ratio | Pause, request p99, ms | Released, s | Verdict |
|---|---|---|---|---|---|---|---|
| `wave` | 962dd25 | 4 small | 101 | | | | **Collapsed** while seeding, without idle CPU time. Not tried with a4cf1d5 |
| | a4cf1d5 | 7 small | 101 | 0.101 | 71, 29 | 18.7 | Passed |
| | e0e186c | 7 small | 101 | 0.132 | 97, 75 | 9.4 | **Failed**: [moves without a probe](../migration/deadline-scheduler.md#moves-that-nobody-saw-coming) |
| | 5211ff4 | 7 small | 101 | 0.123 | **212**, 66 | 8.3 | **Failed**, see below |
| | b135a9f | Large | 2101 | 0.125 | **158, 158** | 9.4 | **Failed**, and refused three large VMs |
| | 9ef85b3 | Large | 1 | 0.113 | 96, 43 | 7.9 | Passed |
| `short-notice` | 5211ff4 | 7 small | 2001 | 0.119 | 73, 14 | 13.8 | Passed |
| `short-notice-heaps` | b135a9f | 4 small | 2001 | 0.171 | **223**, 59 | 20.1 | **Failed** the pause limit; 60 of 60 live |

- At 5211ff4, one machine's hosts lost their gateways and peers for about 10 s of the warm-up, for an unknown reason. They counted as degraded and
  moved 22 VMs live, with pauses of 141 to 217 ms. The wave itself had one pause over the limit, of 113 ms.
- At b135a9f, 38 disks got a new replica within 0.4 s of the notice, and the commit p99 was 415 ms. A small disk's repair should yield to migrations,
  but only a leader with a replica knew the size, and a leader of five voters often has none. It now asks the holders. In the next run no replica
  was added before the last VM had left. That run had another seed, so the two pauses are not a controlled pair.
- A guess that was wrong: that the collapse on four machines showed a higher steady cost. Side by side, nine agents with 60 VMs used 1.18 cores,
  and those of a4cf1d5 used 1.21.
- `wave` is slower than with a4cf1d5 in its first second, when every source begins several migrations. `demo` agrees: its pause was 38 and 44 ms
  against 27 and 18 in alternating runs. That is not traced.
