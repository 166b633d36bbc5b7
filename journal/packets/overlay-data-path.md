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

## One shard per core

The design above had one receiver that decrypted everything, one lock for the route table, and at most four shards. One VM could fill the socket of all.

### The device

`BenchmarkDevice` passes batches of 32 packets into the kernel's forwarding path and takes them out again, on one thread. One run on an 8-vCPU virtual machine; ns per packet.

| Path | 64 bytes | 1,340 bytes |
|---|---|---|
| **TUN, one call per packet** | 3,740 | 4,143 |
| `AF_PACKET` rings on veth, one call per batch | 5,890 | 5,460 |
| TUN with TSO, 32 segments of one flow as one packet | 133 | 268 |

The guess was that system calls cost most and rings would win. The cost is per socket buffer, and veth adds to it. Rings would also need `CAP_NET_RAW` and could not
check the lease right before each packet. Offloads are 15 times cheaper in this best case, in which nothing is merged, verified or segmented. They help only runs of one TCP flow, and
the process guest's constant IP identification would not survive them. They are the next step for bulk traffic, and are not built.

### Steering

[Packing by host pair](packing.md) has since replaced the channel per VM with one per host, and the agent's queues with one.

| Option | Outcome |
|---|---|
| `SO_REUSEPORT` by address and port | Spreads hosts, not VMs. A source's last packets and its target's announcement would race in two queues. |
| A channel byte and a classic BPF program | GRO merges the datagrams of one source port whatever that byte is. |
| **The byte, and a source port and cipher session per channel** | A network card can spread the channels too, and a lagging queue cannot fall out of another's replay window. |

A shard has one goroutine for both directions, and blocks in `ppoll`: a busy goroutine would starve the runtime's poller. Routes come from a cache per shard, whose entries the
table revokes; a property test compares the two. Equal datagrams to one host go as one message (UDP GSO and GRO). An agent has up to four receive queues, chosen by the sender, so that an
acknowledgement still follows a gateway's packets. The agent's rate was not measured apart.

### Overload

A shard empties its socket into a queue per VM before it forwards, since that costs a small part of a TUN write. Packets from clients still share the TUN queues: steering
those needs eBPF, and so more privileges.

### Results

`BenchmarkGateway` on an 8-vCPU machine, two alternating runs of 889ff59 and ee4df52. With 4 cores, the load had only the other 4. The parts were not measured apart.

| Cores | Small packets, thousands/s: before | After | wireguard-go | Full size, Gbit/s: before | After | Flood, p99 in ms: before | After |
|---|---|---|---|---|---|---|---|
| 1 | 144, 119 | 267, 274 | 87, 64 | 1.1, 1.0 | 1.8, 1.7 | Lost | 3.2, 3.4 |
| 2 | 235, 191 | 459, 449 | 128, 113 | 2.0, 1.8 | 3.3, 2.7 | Lost | 2.8, 4.4 |
| 4 | 529, 332 | 466, 479 | 142, 107 | 2.6, 2.6 | 4.2, 4.1 | Lost | 2.8, 3.8 |

The longest round trips, 45 to 94 ms, probably included packets of the previous measurement. With a pause between the two they were 5 to 22 ms on one machine, and 7 to 95 ms
on one that lost time to its hypervisor. On that one, a core forwarded 208,000 and 184,000 packets a second.

| Messages per round, three alternating runs | One core, thousands/s | Two cores | Flood p99, ms |
|---|---|---|---|
| 256 | 270, 225, 252 | 451, 412, 435 | 2.8 to 5.3 |
| **128** | 236, 216, 207 | 506, 462, 424 | 1.7 to 3.3 |

In a profile of 8 cores, system calls took 78% of the gateway's time: TUN writes about 43%, `sendmmsg` 17%, TUN reads 11% and `recvmmsg` 6%. The cipher took 6%. The machine was
shared and those cores were idle for a quarter of the profile, which included the setup, so the limit of 8 free cores is unknown.

**Light load gains nothing.** In a drill of 9 hosts and 90 VMs on one 8-vCPU machine, three alternating runs, the gateway used 98 to 102% of a core before and 93 to 110% after. The pause
had a p50 of 77, 78 and 66 ms against 73, 73 and 58, and a p99 of 150, 184 and 108 against 142, **210** and 125. Nearly every packet then costs a wake-up.

## Ending the forwarding

Waiting for the address group, or for a fixed time, would add to every evacuation. The source instead
sends each gateway a redirect. The gateway queues its acknowledgement under the lock, and on the
writer, that its data packets use, so the acknowledgement follows the last packet on the old route.
In 80 cutovers with two gateways and 128 held packets, `Forward` took 0.7 to 1.6 ms and no packet was
lost. `Forward` used to wait up to 6 s for a gateway, which counted as evacuation time. It now returns after 100 ms, and the port redirects and forwards in the
background. A gateway also reads its fence socket before it routes inbound packets, so its backlog does not keep it on the old route.

A packet goes to the oldest port that is not older than its route. Choosing the newest would strand
packets in a holding port while a VM migrates back to the same host.

## Failure

A TUN queue length of 32,768 failed with ERANGE; 30,000 is accepted.
