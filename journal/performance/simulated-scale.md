# Simulated scale: 100, 400 and 1,000 hosts

## Problem

Evacuation time and control traffic per host should stay within 1.5x from 100 to 1,000 hosts.

## Method

    EVAC_SIMULATION_HOST_COUNTS=100,400,1000 GOMEMLIMIT=27GiB \
        go test ./internal/testing/simulation -run TestWaveCost -v -timeout 0

Real agents run on a virtual clock, with 15 VMs per host, two gateways and paced links of 2 MB/s.
A guest has 192 KiB of non-zero memory. A tenth of the hosts, all in one zone, get a notice at one
instant and are crashed once they are released. Every VM must still run its first boot, with
intact memory and disk.

The model leaves out CPU time, storage latency, gossip (all hosts see a change at once) and the bytes
of TLS handshakes. It shows how the protocols scale, not how fast a real fleet is.

## Result

One run per size at commit 873e9ae, standby copies off, in the units of the next section.

| | 100 | 400 | 1,000 | Ratio |
|---|---|---|---|---|
| Evacuation, worst host | 1.99 s | 1.97 s | 2.00 s | 1.02 |
| Idle, mean of all hosts | 99 kB | 99 kB | 98 kB | 1.02 |
| Wave, mean of all hosts | 206 kB | 202 kB | 202 kB | 1.02 |
| Wave, busiest revoked host | 211 kB | 217 kB | 231 kB | 1.10 |
| Wave, busiest other host without a catalog replica | 276 kB | 340 kB | 351 kB | 1.28 |
| Wave, busiest host | 399 kB | 516 kB | 702 kB | **1.76** |

The test now checks every row, so **it fails with 100 and 1,000 hosts.**

The only change to the catalog is batching. The replica of a shard with the lowest ID collects summaries for up to 250 ms, removes
the records and events that the shard already has, and proposes one compressed entry. A summary that follows a quiet period is not delayed.
If that replica does not answer in 1 s, the sender proposes its summary itself. The three parts were not measured apart. The busiest host
went from 469 kB (the parent commit) to 399 kB at 100 hosts, and from the next section's 765 and 1,498 kB to 516 and 702 kB. The estimate
for 1,000 hosts had been 440 kB. The rest was not traced; candidates are a host that leads or collects for several shards, and the replies.

| Other option | Assessment |
|---|---|
| Shards that grow with the fleet | The only one that is flat at every size. It changes the disk format and address allocation. Not built. |
| A rate limit on summaries | Moves the bytes out of the measured window, and makes listings staler in a large fleet. Not built. |

## Before batching

One run per size at commit a3b7600, on an 8-core virtual machine, standby copies off. Bytes are control
bytes sent per 5 s: idle, or on average from the notices to the last release, which takes 18.5 s.

| | 100 | 400 | 1,000 | Ratio |
|---|---|---|---|---|
| Evacuation, median host | 1.76 s | 1.76 s | 1.75 s | 1.01 |
| Evacuation, worst host | 1.88 s | 1.88 s | 1.91 s | 1.02 |
| Idle, mean of all hosts | 100 kB | 99 kB | 98 kB | 1.02 |
| Wave, mean of all hosts | 213 kB | 209 kB | 208 kB | 1.02 |
| Wave, busiest revoked host | 209 kB | 212 kB | 231 kB | 1.11 |
| Wave, busiest other host without a catalog replica | 270 kB | 304 kB | 312 kB | 1.16 |
| Wave, busiest host | 445 kB | 765 kB | 1,498 kB | **3.4** |
| Wall time | 51 s | 3 min | 8.5 min | |

The busiest host leads catalog shards, and the 16 shards share a load that grows with the wave. Its 300 kB/s are
0.01% of a 25 Gbit/s link.

### Each change alone

These runs counted the first 5 s of the wave, like the first result below.

| Commit, hosts | Change | Idle mean | Wave mean | Busiest |
|---|---|---|---|---|
| 0e098cf, 100 | | 115 kB | 482 kB | 1,439 kB |
| 6e85579, 100 | Neighborhoods of 48 hosts | 98 kB | 452 kB | 1,762 kB |
| 103548e, 100 | The steps of a replacement are published together | 99 kB | 412 kB | 854 kB |
| 12b1929, 400 | Both, and disk repairs spread over 3 s | 98 kB | 375 kB | 2,162 kB |
| df17347, 100 and 400 | Replacements start after the first migrations | 100, 99 kB | 205, 199 kB | 568, 1,109 kB |

The last row is not a saving: most replacements had moved out of the 5 s. The test therefore now counts
until the last release. A run of 1,000 hosts with the old window was stopped for that reason. The busiest
host varies from run to run with the number of shards that one host leads.

### Options for the idle traffic

| Option | Assessment |
|---|---|
| Followers do not watch each other | 150 possible peers instead of 180; by calculation the ratio stays near 1.8. |
| A longer heartbeat interval with many peers | Halves the freeze that a host of a large fleet survives unsuspected. |
| **All hosts of a VM come from 48 that its ID selects** | About 67 peers at every size. It needs no state, does not drift as VMs move, and changes nothing below 49 hosts. Full neighborhoods spill over to the whole fleet. The two extra voters of a group of five still come from anywhere. |

## First result

Before these changes. One run per size, standby copies off. Bytes are control bytes sent in 5 s, idle or from the notice
on. Repeated runs at 100 and 400 hosts differed by under 5% in times and means.

| | 100 | 400 | 1,000 | Ratio |
|---|---|---|---|---|
| VMs live | 1,500 | 6,000 | 15,000 | |
| Evacuation, median host | 1.88 s | 1.93 s | 1.96 s | 1.04 |
| Evacuation, worst host | 2.01 s | 2.07 s | 2.10 s | 1.04 |
| Wave, mean of all hosts | 548 kB | 662 kB | 719 kB | 1.31 |
| Wave, busiest revoked host | 518 kB | 724 kB | 777 kB | 1.50 |
| Wave, busiest host without a catalog replica | 834 kB | 903 kB | not recorded | |
| Wave, busiest host | 1.7 MB | 4.7 MB | 7.3 MB | **4.4** |
| Idle, mean of all hosts | 115 kB | 204 kB | 234 kB | **2.03** |
| Wall time | 74 s | 4 min | 21 min | |
| Peak memory | 3.2 GiB | 14.9 GiB | 27.7 GiB | |

With standby copies (`EVAC_SIMULATION_STANDBY=1`), the worst host takes 340 ms at 100 hosts and 380 ms
at 400, and the mean wave traffic is 580 kB and 704 kB. That needs 40 MB per host, so 1,000 hosts were
not run. A fleet of 10 is no baseline: it has too few peers, and sends 420 kB.

The target was met for evacuation time and for the mean traffic of a wave. Two measures missed it:

- **Idle traffic** is heartbeats, one per peer. An agent can have 180 peers: 90 other voters, 45
  owners that it watches and 45 voters that watch it. In a fleet of 100 most of these coincide. The
  count is about 78, 140 and 160, so it converges; from 400 to 1,000 hosts the ratio is 1.15.
- **Catalog hosts** replicate the summary of every VM that changes, and the number of shards is
  fixed, so their traffic grows with the wave. At 1,000 hosts it is 1.5 MB/s, or 0.05% of a
  25 Gbit/s link. No migration waits for the catalog. More shards would divide it.

## What was superlinear

- The link scheduler and the datagram cipher scanned all known peers for expiry whenever they saw a
  new one. The former alone was 1.5% of all CPU time at 400 hosts. Both now scan at most once per second.
- In the harness, a crash visited every connection of the network, and every member list was copied
  and sorted.
- A host that creates VMs samples random hosts, and so comes to hold a connection to nearly all of
  them for two minutes. With every host creating, that was 24 MB per host at 400 hosts, and TLS
  handshakes were 23% of the CPU time. The test now creates through five hosts, as clients do. The
  product is unchanged.
- Placement still copies the member list for each choice. So does disk repair. Together that was
  2% of the CPU time at 1,000 hosts, so it stays.

## Five voters and fast releases

One run per size at 9dafc5a. A release now takes 4 s instead of 18.5 s, so the same work gives higher rates. Bytes are per 5 s.

| | 100 | 1,000 | Ratio |
|---|---|---|---|
| Evacuation, worst host | 1.94 s | 1.94 s | 1.00 |
| Idle, mean | 138 kB | 138 kB | 1.01 |
| Wave, mean | 1,005 kB | 1,007 kB | 1.00 |
| Wave, busiest host without a catalog replica | 1,628 kB | 2,251 kB | 1.38 |
| Wave, busiest host | 1,737 kB | 3,791 kB | **2.18** |

A count by message type at 60 hosts found what had not been traced: a shard's leader sent about 45 kB of entries, and a snapshot of 34 to 44 kB for a revoked
replica. Both grow with the fleet. Snapshots of 16 KiB and more are now compressed, and the one in a second run had 10 kB. The busiest host then sent 1,784 kB at 100 hosts and 1,993 kB at 400, a ratio of 1.12;
400 hosts had not run before it. **1,000 hosts have not run with it.** The entries
still grow, so only more shards would make the load flat.

The collector of a shard now depends on the shard. It was the lowest ID, and so one host for all shards where a few on-demand hosts hold them. The simulation has no such fleet.

Without its variable the test compares 50 and 100 hosts with 3 VMs each, in about 40 s. A first version compared every row and failed three
of five runs: such a fleet is released after either 1.1 or 2.7 s, and its busiest host varies by a factor of 2. It now compares the median evacuation and the means over 5 s.
That catches traffic that grows with the number of hosts, and, since the busiest host may send at most five times the mean, a gross concentration. That ratio was 1.7 to 2.5 in eight fleets. Only the large run checks the limit of 1.5.

In eight runs at a1fa090 the busiest host sent 462 to 700 kB at 50 hosts and 480 to 652 kB at 100; the means differ by a factor of 1.13. One size alone varies by 1.52,
so the comparison of single runs was not restored. Averaging would cost `make test` about a minute per run.

## The disk log

One run on 100 hosts, with a count of every message. The release took 4.1 s. The busiest host sent 2,062 kB per 5 s, the busiest without a catalog replica 1,801 kB, and the mean was 1,059 kB.
The busiest host led one shard, whose entries were 76 kB and whose two snapshots 34 kB of its 1,110 kB of payload. The rest was the replacement of voters and disk replicas, which does not grow with the fleet.
If the catalog's part grows tenfold, that host doubles its traffic at 1,000 hosts. Larger batches compress better, so that is an upper estimate.

**A run on 1,000 hosts gave no result.** It was stopped after 37 minutes and 72 minutes of CPU time, in the wave, at its memory limit of 36 GiB. A host now takes 22 MB of heap before the wave, so that size needs more memory.
The ratio of 1.5 is therefore not shown.

## Two more attempts at 1,000 hosts

**Neither reached the wave, so the ratio is still not shown.** Both shared the machine with other work. The second had created its 15,000 VMs after about 40 minutes of CPU time, and was stopped after 53, at 41 GB with `GOMEMLIMIT=40GiB`.
It needs a machine of its own, with 64 GB. On 100 hosts the busiest host sent 1,709 and 1,980 kB per 5 s in two runs, and the mean was 1,069 and 1,092 kB.

A host takes 22 MB and 740 goroutines at 100 hosts. About 10 MB of that are the simulation's guests, their memory and its file system, and 2.5 MB the connections.

In a profile of the creations on 1,000 hosts, a sixth of the CPU time grew with the square of the fleet. All of it was placement, which scans the members for each decision: 9.5% for the voters and 4.5% for the disks.
The voters are now ranked in one pass, which keeps the best of each zone and copies no member. On 1,000 members that takes 0.3 ms and 6 to 14 kB instead of 1.6 ms and 217 kB (three runs each), and chose the same voters in 30,000 random fleets.
A decision still visits every member. An index of the ring would end that, but must follow every change of gossip. Not built.
