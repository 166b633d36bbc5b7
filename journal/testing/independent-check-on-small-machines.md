# The independent check on twelve small machines

This is the last complete run of [the check](independent-check.md) with one machine for each node.

## Result

One run of 11 minutes, on commit de422fa, **missed the pause limit**. It kept every other promise that it exercised.

| Promise | Verdict | Evidence |
|---|---|---|
| An acknowledged disk write survives revocations, a crash and a power loss of every host | Held | 169,116 writes, 7,271 of them of 1 MiB; 510,969 reads; 39 VM restarts. Three disks had only backed replicas during a crash, a power loss and an outage of the store. |
| At most one instance writes the disk or answers, and an address leads to one VM | Held | 2.4 million replies to two clients; 4 partitions; a freeze of 11 s |
| A migration keeps connections and memory; bytes arrive in order, once | Held | 168 migrations; 1.6 million replies; 104,116 increments. Connections broke only with a VM restart. |
| Standby copies and patches never change a guest's memory | Held | 1,113 verifications of all pages, under partial page writes; 19 canceled migrations |
| The pause is under 200 ms at p99 | **Violated** | p50 40 ms, **p99 244 ms** and maximum 260 ms in 129 migrations. Three exceeded 200 ms, each just after disk rebuilds had begun. Another 39 overlapped a fault; while a gateway restarted, gaps reached 0.5 s. |
| After a crash or missed deadline the VM restarts at its address, with an event and a cause | Held | 39 of 39 restarts had the event. After the failure of a host or zone, the longest took 5.9 s; after a power loss of all, 10.3 s. |
| A guest outlives a crash of its agent | Held | 13 SIGKILLs, 9 of them at once, restarted nothing and broke no connection. The longest gap was 2.4 s. |
| A snapshot is the disk as of one write, and a clone reads the same | Held | 6 snapshots under load, read at the end of the run. A power loss ended 2 more requests with an error. |
| No write or migration waits for the object store, and an outage is reported | Held | 17 migrations while it was silent. It was reported within 14 s, and three hosts were released within a notice of 40 s. |
| After a reboot of the whole cluster, spot agents wait for a signing node | Held | All 9 waited. Every VM answered within 7 s of the gateways' start. |
| Memory and disk are never overcommitted; a refusal names the resource | Held | 90 creates, 58 refused; 15,152 usage samples |
| A freeze of 2 s, or a partition within the failover timeout, restarts nothing | Held | 2 freezes; a partition of 9 s, with a gap of 14.3 s on open connections |
| A host that can send but not receive evicts no healthy VM | Held | 1 partition; only its own 3 VMs restarted |
| A host that cannot serve its VMs reports that, and they move live | Held | Cut from the gateways: reported within 4 s, longest gap 7.3 s. Full file system: reported within 2 s. Neither restarted a VM. |
| A rolling restart breaks no connection | Held | 3 agents and 2 gateways, same version |
| A host that returns empty or rolled back serves no old data | Held | 2 empty returns, 1 rollback |
| API errors, exit statuses, idempotent creates, stop and start, import and export, resizing, ingress rules, cordon, notices | Held | 138 results. Six loaded VMs had an ingress rule, and three had been resized. |

**Not exercised in this run**

| Page | Promises |
|---|---|
| Requirements | Production sizes: 400 hosts, 4 to 16 GB, 100 GB disks and 20,000 connections per VM, waves of 40 hosts. Post-copy, and a VM that dirties memory faster than its link. |
| [Guarantees](../../docs/guarantees.md) | A host that never returns from a power loss of all; clock differences; `pending` and `disk_lost`; recovery; damaged replicas and standby copies; snapshots of `disks`; delayed and repeated requests; event cursors; a fault that most hosts share; anti-affinity; priorities; on-demand replicas. Fencing is seen only through replies and disk contents, not packet captures. |
| [Object store](../../docs/object-store.md) | A real S3 service; lost or damaged objects; throttling; restores of a snapshot or a cluster; schedules |
| [Deployment](../../docs/deployment.md), [upgrades](../../docs/upgrades.md) | systemd units; packages; multipath routes; refusals of a data directory; upgrades; a power loss of a gateway; the trust model. |
| Others | Cloud notices, the other host and guest health checks, authentication, `apply`, UDP, DNS, warnings, metrics, webhook, dashboard, QEMU guests and all performance figures. |

## Method

Nine spot agents in three zones, two gateways and the S3 server of `evac dev` ran as root, each on a separate virtual machine with 2 vCPUs on shared
servers. The agents had `--memory 1GiB --disk 6GiB --link 1Gbit`; nothing else limited their links. The network is tunnelled and
uses their CPUs, and processor speed varies by up to a factor of 2, so times are indicative. A power loss ends the agent, its keeper and its guests, and drops unsynced writes
from the page cache. It keeps direct writes, which replicas use for bulk transfers, and tears no block.

9 VMs had 64 MiB of memory, 4 MiB/s of page writes of 64 to 512 bytes, and a 385 MiB disk with 337 MiB filled. A recorder on each
gateway kept numbered, checksummed request streams, a counter and two block writers per VM, and one also overwrote a range of 1 MiB
about every second: 43 connections per VM in all. The pause is the longest gap between replies to a probe, sent 10 ms after each
reply, within five replies of a cutover. It leaves out migrations during a freeze, crash, SIGKILL, partition, degraded host or gateway restart.

Between faults, two VMs at a time migrated. VMs were then moved to the next host to fail. Around the first and the last revocation,
`--object-store-fetch-rate` was 40 Mbit/s, so that replicas stayed backed.

| Faults, in order | Details |
|---|---|
| API checks; creates past capacity | 45 at once for memory, and 45 for disk |
| Revocation of all holders of three disks | A notice of 20 s, then a power loss. One host later returned empty. |
| 2 power losses | 3 s later, a host with a backed replica of each; then every remaining agent |
| The store is killed for 14 s | While those disks had no full replica |
| SIGKILL, and a start after 0.5 s | One agent; three, and then all nine, amid migrations |
| The store is silent for 62 s | Migrations; a notice of 40 s for all holders of a disk, then a power loss. One of those machines was lost after its release, unplanned, and replaced. |
| Rollback | A power loss, and a return with a data directory that was 4 minutes old |
| Freezes | Two of 2 s; one of 11 s with the `stale-instance` failpoint |
| 4 partitions | For 13 s: a host with a gateway and its client, with that failpoint; one-way; a zone. For 9 s: a host whose VMs had a failover timeout of 30 s. |
| 2 degraded hosts | Cut from both gateways; a full file system |
| 5 restarts | SIGTERM to three agents, 8 s apart, and to each gateway, amid migrations |
| Missed deadline | A notice of 0.1 s, then a power loss |
| Power loss of every agent; SIGKILL to both gateways | 2 s after a revocation of all holders of two disks. The gateways started 7 s after the agents. |
