# The guests' user, clock and input queue

## Another user

| Option for QEMU | Verdict |
|---|---|
| Set the user at `exec` | The userfaultfd that the agent injects needs `CAP_SYS_PTRACE`, and the binary may lie in a private directory. |
| `-run-with user=` | Its seccomp filter denies the calls. |
| A user and mount namespace | The kernel's user stays the agent's, and many hosts disable them. |
| **Inject `setuid` and `capset` after the userfaultfd, before the first instruction** | Chosen. The tracer is there already. |

`evac-guest` switches by itself, after a message from the driver: once it has, an agent that is not root can no longer lower its priority. Both then
clear the dumpable flag, because all guests share one user.

**Wrong guess:** that QEMU needs no privilege afterwards. With `migration=qemu` it creates its own userfaultfd, and every such move failed. It keeps
`CAP_SYS_PTRACE` unless the host allows that to all users. A seccomp filter against `ptrace` would close the gap, and was not built.

## The clock

A guest agent that sets the time needs software in the guest. Under emulation every clock but the RTC derives from two offsets in the migration stream, so the target
adds the lost time to them. It compares with the wall time of the boot, not with the last pause, so the part of a pause after the load, and aborted
cutovers, are made up for at the next move. After four pauses of over 1 s the guest was 1 ms behind. KVM's clocks are other sections, and could not be tested.

## Closing 20,000 connections

The peers' answers to the guest's FINs filled the driver's 4 MiB queue, and every other session waited behind them. The longest gap of such a session, in s,
with `BenchmarkMassClose`, four cases at a time on 8 cores:

| Input path | Runs | Median | Range |
|---|---|---|---|
| Plain QEMU with a tap device | 8 | 2.7 | 1.4 to 4.2 |
| One queue | 5 | 5.1 | 3.8 to 5.3 |
| Segments that only end a connection wait for all others | 8 | 2.5 | 0.8 to 3.7 |
| The same with `x-txburst=4` | 3 | 1.8 | 1.7 to 2.6 |
| **The same without it, and at most 4 KiB of such segments in the socket** | 8 | 1.7 | 1.3 to 2.2 |

Fair queueing by flow would not help: each of the 20,000 flows is as sparse as the session. The rest is probably the guest's own output queue, in which
its counters show retransmissions. A guest that closed its connections one by one, or had a second CPU, stalled for at most 0.24 s with either system.

On a 32-core machine at load averages of 30 to 110, plain QEMU stalled for only 0.1 and 0.2 s, one queue for 4.5 s, and the last row for 1.4 to 3.7 s. Those runs
were not alternated, the guests had a lower priority than the load, and the difference is unexplained.
