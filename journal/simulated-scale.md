# Simulated scale: 100, 400 and 1,000 hosts

## Problem

Evacuation time and control traffic per host should stay within 1.5x from 100 to 1,000 hosts.

## Method

    EVAC_SIMULATION_HOST_COUNTS=100,400,1000 GOMEMLIMIT=27GiB \
        go test ./internal/simulation -run TestWaveCost -v -timeout 0

Real agents run on a virtual clock, with 15 VMs per host, two gateways and paced links of 2 MB/s.
A guest has 192 KiB of non-zero memory. A tenth of the hosts, all in one zone, get a notice at one
instant and are crashed once they are released. Every VM must still run its first boot, with
intact memory and disk. Without the variable the test runs 6 hosts.

The model leaves out CPU time, storage latency, gossip (all hosts see a change at once) and the bytes
of TLS handshakes. It shows how the protocols scale, not how fast a real fleet is.

## Result

One run per size, standby copies off. Bytes are control bytes sent in 5 s, idle or from the notice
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

The target is met for evacuation time and for the mean traffic of a wave. Two measures miss it:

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
