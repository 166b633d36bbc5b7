# Overlay data path: packed records and acknowledged redirects

## Problem

One dropped packet costs a Linux client 200 ms, the whole pause budget. One VM takes 20,000
requests/s and a gateway about 50,000 packets/s, nearly all of them small.

## Batching

An earlier prototype measured about 150,000 small packets/s per core with recvmmsg and sendmmsg. TUN
offloads with UDP GSO raised bulk throughput from 1.3 to 8.5 Gbit/s but did not help small packets.
This design instead packs the small packets of one batch into one datagram, so they share one seal
and one pass through the UDP stack. It never waits to fill a datagram.

TUN offloads are not used: a merged write has no lease check per packet, and merging rewrites IP
identification fields. Bulk throughput per gateway is the cost.

`BenchmarkEcho`: UDP client, TUN, gateway, agent port and back, all in one process and one
namespace, on a shared 32-vCPU AMD EPYC virtual machine, two runs. Packets count both directions.

| Load | Result |
|---|---|
| One 64-byte request at a time | 36 µs per round trip |
| 256 in flight, 64 bytes | 465,000 and 467,000 packets/s |
| 256 in flight, 1,352 bytes (one per datagram) | 216,000 and 218,000 packets/s, 2.4 Gbit/s |

The gain of packing alone was not isolated; the two loaded rows also differ in bytes.

## Threads

On rented 8-core machines a gateway with 500 VMs forwards about 25,000 packets a second. In a profile of such a
machine (`perf record -a`), `sendmmsg` took 14% of the samples of the gateway and the clients, TUN writes 13%, and
the Go scheduler 27%. Both system calls run the kernel's whole forwarding path, so batching them further saves
little; the costs are one saturated thread and wake-ups.

`BenchmarkEcho` with 8 processors on a machine at a load of 30 to 90, three alternating runs, in thousands of
packets a second. CPU time is that of the whole test for 20,000 round trips.

| Variant | One at a time | CPU time | 64 bytes | 1,352 bytes |
|---|---|---|---|---|
| One TUN reader | 18, 19, 25 | 2.5 to 3.4 s | 377, 443, 541 | 114, 140, 249 |
| A TUN queue per shard | 17, 18, 21 | 2.5 to 3.8 s | 154, 396, 399 | 182, 189, 206 |
| And small batches handled by the receiver | 49, 53, 57 | 1.0 to 1.1 s | 341, 403, 406 | 177, 197, 223 |

The benchmark shows no clear gain from the queues, and perhaps a loss of packing: it has one VM, whose flows
the kernel steers to one queue. They are for many VMs behind a slow forwarding path, where the one reader had a
backlog; their gain there was not measured apart from other changes. A redirect is acknowledged only after every
shard has flushed, which keeps the order below.

## Ending the forwarding

Waiting for the address group, or for a fixed time, would add to every evacuation. The source instead
sends each gateway a redirect. The gateway queues its acknowledgement under the lock, and on the
writer, that its data packets use, so the acknowledgement follows the last packet on the old route.
In 80 cutovers with two gateways and 128 held packets, `Forward` took 0.7 to 1.6 ms and no packet was
lost. A gateway that has just died delays `Forward` by up to the 3 s lease.

A packet goes to the oldest port that is not older than its route. Choosing the newest would strand
packets in a holding port while a VM migrates back to the same host.

## Failure

A TUN queue length of 32,768 failed with ERANGE; 30,000 is accepted.
