# The drill's testbed

## Problem

A drill needs up to 1,000 hosts with capped links, faults that come from outside, and clients with
ordinary sockets. Several drills must run at once, and one that is killed must leave nothing behind.

## Isolation: one sandbox per drill

| Option | Outcome |
|---|---|
| Named namespaces (`ip netns add`) | Rejected: they outlive a killed drill, and names collide. |
| Anonymous namespaces and `Pdeathsig` | Rejected: it covers direct children only, and fires when the starting thread ends. |
| A PID namespace per host | Rejected: the PIDs that an agent reports would differ from those that the drill sees. |
| One PID, mount and network namespace per drill | Chosen. |

The sandbox's init process reads a pipe from the command that the user started. When the pipe ends,
it kills the sandbox and removes the data. Ctrl-C ended the demo in 0.5 s. After a SIGKILL, no
process or data directory was left 1.5 s later. The sandbox's network is also the client namespace,
so load workers and API clients need no `setns`.

## Network: a router, not a bridge

A bridge has 1,023 ports, and n hosts on it need n² neighbour entries, which Linux's defaults allow
for about 32 hosts. Point-to-point links with permanent neighbour entries have neither limit. A
blackhole route makes a crashed host silent; without it the router would send ICMP errors. A restart
gets a new namespace, because the sockets of a killed process would otherwise send FIN and RST once
the link came back.

The drill's API calls use a second, uncapped link per host. They reach a partitioned host, do not
queue behind a migration, and stay out of the interface counters.

`evac dev up --hosts 42` took 2.9 s until every host saw the whole cluster, and `dev down` 0.4 s.

## Link caps

HTB with one byte-limited FIFO in each direction: 30 ms of queue, 4 ms of burst, and GSO packets of
1 ms. These three values are reasoned, not tuned. TCP payload rates, single runs on 32 cores that
other work kept at a load average of up to 160 (headers leave at most 96% at MTU 1,500):

| Cap | Flows | Measured |
|---|---|---|
| 3 MB/s | 1 | 2.0 to 2.9 MB/s, mostly 2.9 |
| 12 MB/s | 1 | 8.5 to 11.6 MB/s |
| 25 Gbit/s | 8 | 23.3 Gbit/s |

A wrong guess: the first test allowed 5% over the cap, and measured 440 kB/s under a cap of 300 kB/s.
HTB sends a whole GSO packet on credit, the uncapped sender's packets were 64 KiB, and the transfer
was 150 kB. The test now checks the exact bound: rate × time + burst + one packet, with no slack.

The GSO size follows a host's configured rate, not later overrides. A 3 MB/s host whose cap was
raised to 25 Gbit/s moved 220 to 760 MB/s on one flow, which is enough for seeding disks.

## Zone delay without netem

Many cloud kernels lack netem. Policy routes send cross-zone packets to a TUN device, and the drill
writes them back after half of `zone_rtt`. A setting of 20 ms measured 20.7 ms. The cost is a copy
through the drill's process, one thread per source zone, so it is set up only if `zone_rtt` is not 0.
Its throughput at scale 1 has not been measured.

## Landing a fault in a migration phase

While an event waits for a phase, that failpoint is armed on every host, and sources are polled every
10 ms. A held migration either triggers the event or is released at that poll. An event that needs two
migration targets takes one per trigger, because holding the first migration until a second appears
would add the wait to its pause. A pre-copy or post-copy with 250 ms of data left triggers without a
hold, so the fault lands in mid-transfer.

## Stale data directories

Which host a `restart` with `disk: stale` will pick is unknown during the warm-up, so every candidate
is copied, one at a time. A first pass copies while the host runs. The second pass, under SIGSTOP,
copies only the files that changed. The freeze is recorded as a pause.
