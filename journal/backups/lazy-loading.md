# Lazy loading from a holder

## Problem

A source stays needed until the target has read and verified the whole copy. If the copy is a file on a slow disk, that read
sets the evacuation time. A target could instead take all hashes from the source, 0.2% of the memory, resume the guest, and read
the file after the source is gone. The question was whether any VM that is lost today would be saved.

## Measurement

`EVAC_COMPARE_DISKS=1 go test ./internal/memory/standby -run CompareHolderDisks -v` moves one guest, in virtual time, onto a holder
whose disk has the given rate. The copy is ten minutes old and was never refreshed. The figures are evacuation ratios. A 30 s notice
on 10 Gbit/s allows a host with 117 GB a ratio of 0.31, and 120 s allow 1.25.

| Disk rate / link rate | 0.25 | 0.5 | 1 | 2 | 4 | 16 | Lazy, by arithmetic |
|---|---|---|---|---|---|---|---|
| 10% of the pages rewritten whole | 0.80 | 0.69 | 0.59 | 0.44 | 0.33 | 0.18 | At least 0.09 |
| 60% changed in small parts | 0.80 | 0.70 | 0.57 | 0.44 | 0.35 | 0.21 | At least 0.49 |

The guest has 16 blocks, so the start and the last block add about 0.1 to each measured figure. The last column counts only the
stale pages, compressed and whole, and the hashes. The holders of one host load in parallel, so the disk rate is their sum: five
network disks of 125 MB/s are 0.5, and five local SSDs of 1.1 GB/s are 4.4.

- **Heaps do not gain.** A patch needs its base, and stale pages lie in every block, so a lazy target would need them whole. That
  alone misses a 30 s notice.
- **Resident copies do not gain,** nor does any host whose notice is long enough for a full copy.
- **One case gains:** a notice of 30 s, guests that write few of their pages, and holders with network disks. Those hosts lose
  about half of their VMs today, and say so beforehand as `notice_too_short`.

## Decision

It is **not built**, so that case remains open. Its remedy today is local SSDs on the holders, or idle memory.

The price of building it:

- A holder with 125 MB/s needs three minutes for its 23 GB. A prototype's Redis had a p99 of 1.4 to 5.8 s while it loaded from a disk
  nine times as fast. Connections would survive that; many clients would not.
- Until the load ends, one damaged page restarts the VM, and so does a restart of the holder's agent, which has the file's only key.
  Standby data would no longer be only a hint. Both are still better than the certain restart at the deadline.
- The engine would need a second kind of missing page, which the source does not owe, and a post-copy that outlives its source.
  The planner would need a third strategy, chosen only for the VMs at risk.

## A bug that the measurement showed

A holder measured its read rate only while uploads were below 5% of its link. The refresh of busy guests stores about four times
that, without end, so such a holder could report no rate, and projections took its disk as unlimited. The measurement now waits five minutes at most.
