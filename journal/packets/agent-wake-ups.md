# An agent's CPU time follows its guests' wake-ups

## Problem

After [packing](packing.md), 94,000 packets/s cost an agent 0.5 cores through one gateway and 0.9 through three, against a target of 0.5. With one gateway, the round trip's p99 grew by 3.2 ms, against a target of 2.

## Method

A drill at scale 1 has 15 process guests on one host, each with 2,900 requests/s on 50 connections, and no address pools. The figures cover 5 s, in which a further client sends `PING` to random VMs.
The machine has 32 AMD EPYC vCPUs. Other work of a low priority saturated it, so the drill ran under `chrt -r 1`. Without that, 5e8de8cd had a p99 of 19 ms, and no variant could be told from another.
A temporary change gave the nodes' links an MTU of 9,001, as on AWS.

## Roofline

With three gateways, 80% of the agent's time was in system calls, and 42% at the end of a wake-up, which in a virtual machine is an interrupt to another vCPU. Writes to guests took 33% and reads from them 19%.
**Of those reads, three quarters woke the guest again:** the Go runtime in the process guest watched the socket for output too, and each read frees space. QEMU does not do that.

A round of one write and one read costs the agent 30 to 40 µs per guest, whatever it holds. Half a core thus pays for about 14,000 rounds a second, which for 15 guests is one every 1.1 ms.
So the two targets leave about 1 ms for everything else. Only shared memory that a guest polls would move that limit.

## Each change

One run each. Each row adds to the one above, except where it says otherwise.

| One gateway | Agent's cores | Guests' cores | Guests' wake-ups/s | p50; p99, ms |
|---|---|---|---|---|
| 5e8de8cd | 4.43 | 2.79 | 66,600 | 0.46; 1.92 |
| Packing | 0.58 | 1.04 | 22,800 | 1.99; 3.73 |
| **The guest watches only for input** | 0.44 | 0.74 | 11,800 | 1.94; 3.61 |
| An agent's interval ends after the time of 12 records | 0.51 | 0.87 | 13,700 | 1.54; 3.08 |
| Intervals of 0.7 ms | 0.56 | 1.02 | 15,400 | 1.45; 3.15 |

| Three gateways | Agent's cores | Guests' cores | Guests' wake-ups/s | p50; p99, ms |
|---|---|---|---|---|
| Packing | 1.02 | 1.80 | 47,800 | 1.41; 2.41 |
| **The guest watches only for input** | 0.89 | 1.44 | 30,400 | 1.29; 2.28 |
| Gateways adopt the agent's interval | 0.88 | 1.43 | 28,700 | 1.67; 2.84 |
| Gateways align their slots to the wall clock | 0.77 | 1.20 | 20,100 | 1.96; 2.99 |
| Instead of those two: **the agent collects its input for 1.2 ms** (median of the next table) | 0.64 | 0.85 | 12,100 | 1.99; 3.29 |

The bold rows are in the product. The first changes the test's guest, so it says nothing about a QEMU guest, but it makes every drill cheaper.
The others are in the commit "tunnel: align the gateways' slots, and shorten a full queue's interval".

**Wrong guess:** that three gateways cost more because each is too quiet for the full interval. With that interval their datagrams still arrived apart. Aligned slots helped, but on one machine the clocks are perfect.

An agent collects input only while its VMs change their senders, and for 4/3 of its own packing interval, so a quiet agent does not wait. With pools, each VM has one gateway, and nothing waits twice. A control record ends the wait.

## Result

Three runs that alternated with 5e8de8cd, at the commit "overlay: collect a busy agent's input from several gateways". The machine's load average fell from 1,000 to 200 meanwhile.

| | Agent's cores | Gateways' cores | p50, ms | p99, ms |
|---|---|---|---|---|
| One gateway: 5e8de8cd | 4.69, 4.74, 4.57 | 3.8, 3.7, 3.5 | 0.57, 0.56, 0.50 | 10.1, 15.6, 2.1 |
| Now | 0.47, 0.51, 0.49 | 0.86, 0.85, 0.83 | 2.6, 2.0, 2.2 | 6.3, 4.8, 5.1 |
| Now, MTU 1,500 | 0.60, 0.63, 0.63 | 0.85, 0.85, 0.90 | 2.2, 2.3, 2.7 | 5.1, 5.0, 5.4 |
| Three gateways: 5e8de8cd | 5.36, 7.21, 7.01 | 6.0, 6.4, 5.9 | 0.96, 0.58, 0.54 | 11.7, 2.0, 2.1 |
| Now | 0.69, 0.64, 0.64 | 1.8, 1.7, 1.7 | 2.0, 2.0, 2.0 | 3.6, 3.3, 3.3 |
| Now, MTU 1,500 | 0.70, 0.70, 0.76 | 1.9, 1.8, 1.9 | 2.1, 2.1, 2.1 | 3.4, 3.6, 3.8 |

The p99 values of 5e8de8cd above 10 ms are from the machine's overload. Against its 2.1 ms, **the p99 grows by 1.2 ms with three gateways, and by 3 ms with one.** The one gateway's shard is then over 80% busy,
and 56% of its time is the writes to the device, which in a drill include the clients' TCP input. **Three gateways miss the half core,** and so does an MTU of 1,500.
