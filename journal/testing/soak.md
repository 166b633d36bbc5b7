# Soak: 45 minutes of host replacement

## Method

    evac drill run scenarios/soak.yaml --output-dir out &
    go run ./test/resourcesampler -interval 25s out > samples.csv

Scale 1/1024, 30 VMs under load, standby on. Nine spot hosts are replaced 108 times: 81 by notice and
27 after a crash. Two on-demand hosts and two gateways run throughout. The first two runs had 32 vCPUs and
a load average of up to 440 from other work. The drill ran at a niceness of -15, as did the
clusters of 100 and 200 hosts in [idle-cost.md](../performance/idle-cost.md), which overlapped it. The last had a
virtual machine of 8 cores to itself, with a mean CPU steal of 2.7%, and `--seed 1201`.

## Runs

| | Uncommitted tree, shortly after 0e6c119 | Commit f090b5e | Commit 80b5179 |
|---|---|---|---|
| Promises | all 9 hold | all 9 hold | all 9 hold |
| Moved live | 162 of 162 | 164 of 164 | 172 of 172 |
| Restarts after crashes, worst | 87, 8.1 s | 78, 7.8 s | 80, 5.2 s |
| Disk writes checked | 162,459 | 162,583 | 161,797 |
| Pause p50, p99 | 61 ms, **525 ms** | 49 ms, **226 ms** | 23 ms, 149 ms |
| Verdict | failed | failed | passed |

**The first two runs lost nothing, but failed the default limit of 200 ms on the pause p99.** In the
second run two pauses exceeded it, at 0 s and at 300 s, each while a cluster of 100 hosts was being
created or removed on the machine. In the first run the six worst were in one wave, at about the peak
load. That suggests the machine, and on one of its own the longest pause was 180 ms. The code had
changed too, so the gain cannot be attributed.
Another run was interrupted after a minute because its build served no metrics.

## Resources

Medians of five periods of 9 minutes, at 80b5179. The other on-demand host and gateway are similar.

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| On-demand agent: RSS, MB | 77 | 76 | 77 | 78 | 79 |
| heap goal, MB | 35 | 34 | 35 | 35 | 35 |
| goroutines | 278 | 292 | 284 | 285 | 289 |
| descriptors | 157 | 162 | 157 | 158 | 160 |
| Raft store, MB | 2.4 | 2.4 | 2.4 | 2.4 | 2.4 |
| data directory, MB | 108 | 114 | 119 | 123 | 126 |
| Gateway: RSS, MB | 39 | 40 | 40 | 41 | 41 |
| heap goal, MB | 7.1 | 7.7 | 8.0 | 8.4 | 8.7 |
| goroutines | 98 | 101 | 98 | 100 | 99 |
| descriptors | 47 | 49 | 48 | 48 | 48 |

Agent memory, goroutines and descriptors are level. Two figures still rise:

- The data directory holds two journal segments of 32 MiB and sparse replicas that the load is still
  filling. It is bounded by the sizes of the disks. A listing at f090b5e showed no file without an owner.
- The gateway's heap goal rises by about 2 MB per 100 replaced hosts. A heap profile at f090b5e showed datagram
  keys of dead hosts, which expire after 2 hours (receiving) and 24 hours (sending). Dead members
  also stay for 24 hours. A run of 45 minutes cannot show these level off.

## What never expires

These come from reading the code. They are too small to show in 45 minutes, and are not fixed.

- A Raft tombstone for each group that a host once held, in memory and on disk. It keeps a delayed
  message from recreating a replica that has forgotten its votes, so expiry needs a safety argument.
  The count grows with deleted VMs; this scenario deletes none.
- The rollback watermarks and the sent-byte counter for each host that was ever a peer.

Each entry is a few hundred bytes at most. They matter only on a host that outlives some 100,000
peers or groups.
