# The guest has its own TCP stack

## Problem

A guest's connections must survive a migration, and the pause must not grow with their number
(20,000 on one VM). In a real VM the TCP state is in guest memory and travels with the pages.

## Options

| Option | Cost in the pause | Source |
|---|---|---|
| Kernel sockets, `TCP_REPAIR` | 333 ms on one core and 61 ms on eight for 19,000 connections; 203 and 31 ms if only the changed 10% are restored. Half-open connections are lost | Prototype before this implementation |
| gVisor netstack, save and restore | 25 s for 20,000 connections. Its state is a graph of Go heap objects | Same prototype |
| lwIP, smoltcp | Not tried: they need cgo, and their state contains pointers | |
| Own stack, indexes into the memfd | No work per connection | Below |

We wrote the stack: passive open only, about 1,300 lines. Control blocks are an array, timers a
binary heap of the connections that have unacknowledged data, and buffers linked 256-byte chunks.
The unit tests construct a new `Stack` over the same bytes for every segment, so state that is not
in guest memory fails them.

## Measurements

Linux clients through a TUN device, on a 32-vCPU machine shared with other builds and tests.
`go test -v ./internal/vm/driver/process` logs the latencies; each row is one run of 100 pauses.

| Case | Pause p50 / p99 | Resume until a reply, p50 / p99 |
|---|---|---|
| 20,001 connections | 0.17 / 0.32 ms | 0.19 / 0.36 ms |
| Same, test under `-race`, load average 53 | 0.32 / 1.8 ms | 0.54 / 1.8 ms |
| 1 connection, unlimited writer, 20 other tests running | 0.19 / 3.4 ms | 0.43 / 4.3 ms |
| Same, test under `-race`, load average 53 | 1.2 / 89 ms | 3.1 / 16 ms |

Those resumes are in the same process. In a new process over a copy of the memory, with 20,001
connections, the first reply came after 0.87 ms (one sample, `-race`). Idle connections change no
page. `redis-benchmark` with 50 clients reached 49,000 to 77,000 requests/s, and 1.2 million with a
pipeline of 16, while the guest migrated repeatedly; a second run beside other tests gave 8,400 to 60,000.

## What failed: receive memory

A command stays in the receive queue until it is complete, and a 16 MiB guest has about 0.5 MiB
for all receive queues. Fifty partial 64 KiB commands would deadlock that pool, so a large command
waits in a FIFO for a grant that guarantees its memory.

The first version passed every test except `redis-benchmark -d 65536`, which had not finished 300
requests after 110 s. Reading the code gave two causes:

1. A connection's window was the quota divided by the current connection count, so early
   connections were offered 64 KiB and the sum far exceeded the quota. The excess was dropped.
2. A connection whose segments had been dropped still received the grant in turn. It could use it
   only after its peer's retransmission timeout, and all other waiters doubled theirs meanwhile.

Now the quota is divided by at least 64, it is 1/32 of memory instead of 1/40, bytes under a grant
do not count against it, and a connection that dropped input takes a grant only while its segment
is present. The benchmark gives 1,200 SET/s. The four changes were not measured separately.

## Left out

The sender uses NewReno and ignores SACK blocks, and has no tail loss probe, so a lost last segment
costs 210 ms. It does send SACK blocks, for the Linux peer's loss recovery. A client that stops
reading keeps up to 32 KiB plus one reply of the shared send pool; a few such clients delay all
replies of a small guest until they read or disconnect.
