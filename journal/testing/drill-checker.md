# Judging a drill from outside

The drill must see a lost write, a broken idle connection or a 200 ms pause without trusting the
cluster, on a machine that it shares with that cluster, and give the same verdict offline.

## Record everything, judge later

| Option | Result |
|---|---|
| Workers check replies and record only failures and histograms | Not built. An offline check would only repeat the workers' opinion, and the latency window is unknown until the run ends. |
| One JSON line per request | Not built. About 150 B per request before compression, and millions of lines to parse. |
| Requests as delta varints in batches, other records as JSON lines, all under zstd | Chosen. 17 B per request, all other records included. |

`BenchmarkLargestVM` (20,000 connections, 20,000 requests/s, 15 s, a real guest behind a TUN device,
32 shared cores) checks a request in 0.4 µs; under a load average of 60 it took 0.9 and 2.7 µs.
Workers still compare payloads and block contents themselves and record the outcome.

## Cost of the load

The first run cost 141 µs of CPU per request. Widening `ip_local_port_range` to 1024..65535, which
shortens the kernel's search for a free port at 20,000 connections to one address, gave 65 µs.
`GOMAXPROCS=1` instead of 3 then gave 51 µs. Each figure is one run on a busy machine. Three threads
stay, so that encoding records or hashing seeded blocks does not delay replies.
Probes and the capture have their own processes.

## Linearizability

Written values are unique, so the zone test of Gibbons and Korach decides each block in O(n log n)
and names the stale read. A general search such as Porcupine is exponential in the unacknowledged
writes that an outage leaves on a hot block. Porcupine is the reference in a property test.

## Restart time

A connection to a dead guest notices the restart only at its next retransmission, which backs off
exponentially. While `VM.INFO` stalls, a new connection is therefore tried every 100 ms. A planted
outage of 2 s was measured as 2.014 s. Old connections are never timed out by the client, so the
drill can tell whether they end visibly; the final wait allows for their backoff.

## Tolerances

| Tolerance | Reason |
|---|---|
| A lower-epoch packet may follow the new epoch by the error of the machines' clocks | It was 100 ms until gateways needed [permits](../packets/delayed-packets.md). Replies are judged by send time, without tolerance. |
| A deadline excuses a restart from 5 s before it, at most half the notice | A host stops the VMs that it cannot save just ahead of the deadline. An earlier stop is a bystander. |
| A fault excuses a restart for up to 15 s | A takeover can complete after a partition heals, and a post-copy target outlives its source. |
| Reported bytes must be 0.5 to 1.25 times the interface counters, give or take 4 MiB per host | Interfaces also carry acknowledgements, gossip and the API. |

These values are reasoned, not tuned on runs.

## What the tests found

The load tests plant faults around a real guest: a rolled-back disk, flipped bits, damaged pages, a
changed counter or payload, a reset, a stale packet, a falling epoch, and unreported or missing
restarts. Capacity and convergence faults are planted in synthetic histories. One of those showed
that the first checker counted the host of the *new* boot as serving the old one, so the crash of a
pre-copy target excused a restart on it. Serving intervals must now have a positive length within
the life of the failed boot.

One `repeated-waves` run failed the byte cross-check with 34.9 GB reported against 24.9 GB counted. Polls
of one host that were 0.03 to 7 ms apart had been recorded in the wrong order, and each small decrease
was taken for a restart of the counter. The limits are unchanged. The first fix ignored every fall of less
than half; a review by a model found that too lenient, so the samples must also be within 100 ms.

One shortened `full-size` run on an overloaded machine missed its deadline, and five old connections had not ended 80 s
after the restart. Each had a backlog of 128 disk operations, enough to close the guest's window. A direct test showed that a
new guest does reset a client that probes a closed window. But the drill expected the next packet no later than the oldest
call's age, whereas Linux probes after its *current* timeout times the backoff, and the guest had stalled for 3 s. That
cause is inferred; the sockets' state was not recorded. The final wait now reads the probe interval from the socket.
