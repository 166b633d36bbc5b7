# The fault scenarios, run by run

Each run had one virtual machine of 8 cores and 32 GiB to itself, with the scenario unchanged. `faults` nearly
saturates such a machine when a zone is cut off.

| Commit | Scenario | Seeds | Result |
|---|---|---|---|
| 1e610ff | `smoke` | 1 to 3 | passed |
| 1e610ff | `faults`; `capacity` | 1, 2; 1 | passed |
| 1e610ff | `last-copy`, `repeated-waves` | 1 | **failed**: three VMs missed the deadline; a disk was lost ([cause](repair-scheduling.md)) |
| 1e610ff | `missed-deadline` | 1 | **failed**: no high-priority VM was on a revoked host ([cause](placement.md)) |
| f75d305 | `last-copy`; `capacity` | 1 to 4; 2, 3 | passed |
| f75d305 | `repeated-waves` | 1 to 4 | seed 2 **failed** the byte cross-check ([cause](drill-checker.md)) |
| f75d305 | `faults` | 3, 4, 5, 6, 3 again | the first run of seed 3 **failed**: restart in 11.5 s. The VM booted after 8 s and answered slowly on the saturated machine; nothing was changed for it |
| f75d305 | `missed-deadline` | 2, 3 | **failed** as above; the placement change was not in yet |
| 32b4dcc | `last-copy`, `repeated-waves`, `capacity` | 11 to 15 | passed |
| 32b4dcc | `smoke`; `missed-deadline` | 11 to 13; 11 | passed |
| 32b4dcc | `faults` | 11 to 15 | four **failed** the pause limit with 695 to 1,367 ms ([cause](handoff.md)) |
| 32b4dcc | `short-notice` | 11 | 30 of 30 live, but **failed** the pause limit with 803 ms; 315 VMs are too many for 8 cores |
| 678bda3 | `faults` | 11 to 15 | passed |
| 678bda3 | `last-copy`, `capacity` | 21 to 25 | passed |
| 678bda3 | `repeated-waves` | 21 to 25 | seed 25 **failed** the pause limit with 244 ms; its machine showed heavy CPU steal |
| 678bda3 | `smoke`; `missed-deadline` | 21 to 23; 21 | passed |

## Speed scenarios on the same 8-core machines

Commit 678bda3, seeds 21, 22 and 23.

| Scenario | Ratio | Pause p99, ms | Result |
|---|---|---|---|
| `hot-writers` | 2.09, 1.25, 1.15 | 3,193, 786, 58 | the first two **failed**, under CPU steal. Seed 11 at 32b4dcc passed with 1.14 and 50 ms |
| `mixed-hosts` | 1.21, 1.24, 1.23 | 29, 45, 59 | passed |
| `uneven-vms` | 1.19, 1.15, 1.20 | 43, 53, 63 | passed |
| `link-collapse` | 1.18, 1.19, 1.20 | 80, 66, 159 | the third **failed** |
| `dirty-jump` | 1.14, 1.15, 1.15 | 32, 34, 24 | passed |

## Disk writes after a zone is cut off

A crash of one replica's host stalls writes for 0.8 to 2.0 s. When `faults` cuts off a whole zone, though, the
VMs that write fastest fall behind for up to 26 s, counted from the scheduled time. In the one run that was
examined, the median write of every VM took 75 to 240 ms for 40 s, while 35 VMs booted and 108 disks were
repaired on one shared disk and eight cores. That points at the machine. It has not been confirmed on a larger
one.

## Timed runs on a shared 32-core machine

| Commit | Scenario | Seed | Ratio | Pause p99 | Verdict |
|---|---|---|---|---|---|
| 32b4dcc | `wave-cold` | 201 | 1.16 | 125 ms | failed: pause, latency; other work used about 7 cores |
| 1e610ff | `wave-cold` | 201 | | | stopped in its final checks, which other drills had starved |
| ae92281 | `wave-cold` | 202 | 1.16 | 73 ms | failed: 15 connections were still in backoff at the end. Test runs had starved the machine after the evacuation, and replies took 5 s |
| ae92281 | `wave-cold` | 203 | 1.17 | 115 ms | failed: pause |
| ae92281 | `full-size` | 202 | 1.69 | 49 ms | failed: ratio, latency; the three moves took 8.6, 9.1 and 7.2 s |
| 1e610ff | `full-size` | 202 | 1.33 | 46 ms | failed: ratio, latency |
