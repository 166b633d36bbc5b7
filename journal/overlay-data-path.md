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
