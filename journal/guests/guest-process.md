# Pause protocol, scheduling and verification in the process guest

## One ordered stream, cooperative pause

`SIGSTOP` stops a guest in 0.2 ms, but in the middle of an update whose rest is in registers and
Go stacks, which a new process does not get. So the guest parks itself. Packets, disk I/O and the
pause request share one stream socket: when the guest reads the request it has processed every
earlier packet, and the device state is only 32 bytes that identify the pause. The guest compares
them with its header page on resume. The price is that a pause waits for queued input and for the
worker thread to be scheduled; see the p99 figures in `guest-tcp-stack.md`.

## Disk requests in flight

A new process issues them again. Two orderings would break linearizability:

- After an aborted migration the first request is still running, and could land after a later
  write. So the same process does not reissue; the driver holds results during the pause.
- Write A takes effect and is read, write B to the same block completes, and then A is reissued on
  the target. So the guest never has conflicting requests in flight.

## Go runtime

A stop-the-world phase waits for a goroutine that is blocked in a page fault inside `memmove`. The
guest therefore runs with `GOGC=off`, two Ps and no preemption signal, and does not allocate per
request: private memory was 700 KiB when idle and 736 KiB after 100,000 commands. It waits in the
network poller and makes raw non-blocking system calls, because by our reading of the runtime a
blocking call keeps the monitor thread polling; that alternative was not measured. The worker has
normal priority, since a pause waits for it.

`go test ./internal/vm/driver/process -run '^$' -bench Workload -benchtime 3x`, one run, on 32 vCPUs
with a load average that rose from 50 to 180:

| Requested dirty rate | Achieved | CPU | Context switches/s | Threads |
|---|---|---|---|---|
| 0 | 0 | 0.01% | 1 | 5 |
| 160 KiB/s (10 wake-ups/s) | 0.158 MB/s | 0.23% | 55 | 4 |
| 40 MB/s (20 wake-ups/s) | 39.6 MB/s | 1.5% | 103 | 4 |
| Unlimited, 2 GiB | 3.6 GB/s | 89% | 142 | 4 |

Under that load, page generation ran at 4.7 to 5.3 GB/s (random) and 6.6 to 11.6 GB/s
(compressible, 2.85:1 under s2) in cache, and at 1.9 and 3.3 GB/s scattered over 256 MiB. The initial
fill, which takes a kernel page fault per page on one thread, ran at 0.13 to 0.53 GB/s.

## Verification

A pass over all pages is not enough. The pages that a migration bug leaves stale are the hot ones,
and the workload overwrites them before anyone runs `VM.VERIFY`. Each write therefore first compares
the page's first word with its expected version, and a mismatch is kept until the next boot. A
running total of versions, on its own page, detects a stale version table.
