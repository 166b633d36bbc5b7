# What the example fleet costs

**Problem.** `evac cost estimate` gave the fleet of 6,000 VMs a saving of 19% against on-demand instances, and the target is 30%. Its traffic came from an earlier release and from another load.
**The saving is now 28%, which misses the target by $281 a day.**

## The estimate was too low

Measuring again found five omissions. With them corrected and nothing improved, the fleet costs $16,141 a day and saves 5%.

| Omission | Correction |
|---|---|
| The AWS provider gave the agent 90% of its disk, and the example assumed all of it | The file has what the agent gets. |
| A VM in its home zone has two standby copies | Both take disk space. |
| VMs were 5% of the time away from home, but never moved there or back | One revocation in ten moves them twice, as the design assumes. |
| Control traffic, and the requests of each checkpoint | Measured |
| A written byte was 2.22 bytes between zones | The log protocol makes it 2.36, including the probes of half as many reads. |

## Traffic

The drill `cost-fleet` has nine hosts with 17 VMs and 185 GB of guests each, at scale 256. Each column is one run, on a machine that other work saturated. Bytes are not multiplied by the scale. All three runs passed, and no VM left its zone.

| Between zones | Default, before | Default, with deferred packs | `--standby-same-zone` |
|---|---|---|---|
| Disk I/O, kB per host and second, for 69.6 kB of writes | 164 | 165 | 165 |
| Control, the same | 44 | 39 | 42 |
| Standby, the same | 0.55 | 0.50 | 0 |
| Migration, MB per revocation | 311 | 337 | 0 |
| Puts and lists per host and second | 3.03 | 3.05 | 2.17 |
| Gets, the same | 3.67 | 3.71 | 2.80 |

The drill writes random data, so it shows no compression. Its disks are tiny, so the requests that follow the bytes, the repair and the size of the store are still the [earlier arithmetic](earlier-figures.md#cost-at-three-revocations-a-day).

## Changes

Each row is the estimate without that one change, less the estimate with all.

| Change | Saves per day | Price |
|---|---|---|
| Standby copies only in the zone | $2,126 | A wave can take a VM's only copy, and its move then sends all memory. That needs 68 s of the 120. |
| Entries for members in other zones are compressed | $849 | Processor time, below. It saves nothing if the guest encrypts its disk. |
| The agent gets 97% of its disk | $596 | Replicas have 0.8% of metadata. A host whose replicas are all full keeps 170 GB for its journal and its logs. |
| An evacuation reserve of 12% | $244 | None while the pool keeps 40 hosts of headroom, which are 13%. |
| A relayed refresh waits for 8 MiB or a minute | Nothing in this fleet, which relays none | A copy in another zone is up to 8 MiB staler. |

**The two settings in a wave.** One run of `cost-wave` revoked two of a zone's five hosts with those settings, and passed. All 35 VMs moved live, the last after 38 s of the 120, with a pause of 77 ms at p99.

**Compression.** `TestDebianDatabaseWritesAreCompressed` runs PostgreSQL in a guest, with ten commits a second of 256 random bytes each. In three intervals the guest wrote 4.0 MB, and 0.75, 0.81 and 0.77 times as much crossed zones.
A commit rewrites a whole page of the log, which is partly zero. The example keeps the design's assumption of a half, which gives 1.36 times. The test was not run without compression; the drill's 2.36 stands for that.

| Encoder, on random data | 4 KiB | 1 MiB |
|---|---|---|
| **S2**, one run | 1.4 us | 43 us |
| Snappy, three runs on a busier machine | 4.6 to 9.5 us | 128 to 258 us |

Snappy is in the commit "diskprotocol: compress entries with Snappy, as checkpoints are". The effect on a disk's throughput was not measured.

## Wrong guesses

- *Deferred packs will show in the drill.* They did not. A first fill slows down to an eighth without idle processor time, so the saturated runs were still filling, and their packs were full ones.
  The same cause left the copies in the home zone unfinished, so moves loaded from other zones. The estimate uses these figures for the default settings all the same, as an upper bound.
  Only `TestRelayedRefreshSendsFewPacksAndKeepsUp` shows the steady state, with at most two packs a minute where each grant of 5 s could make one.
- *The drill writes 6.6 bytes between zones per byte.* I divided by the scaled rate. A scaled guest writes at least once a second, which is 13 times that.

## Not built

| Option | Would save | Why not |
|---|---|---|
| Count a replica by its data | $676 | A full host would stall writes, so the pool must first launch on disk usage. |
| Two replicas in the VM's zone | $578 | The loss of that zone would leave one. |
| List a disk's objects hourly instead of each minute | $63 | The listing also notices a lost object. |
| A move prefers a staler copy in its zone to a billed one | Up to $1,680 with the default settings | It lengthens evacuations whose notice is shorter than expected. |
