# Saving a last copy beside an evacuation

## Problem

`filled-disks` revokes all three holders of one 60 to 90 GiB disk on 10 Gbit/s links, while 50 other disks need repair. At scale
1536 it lost two disks and restarted four VMs. At scale 2048 the first copies took 166 s or more of a 120 s notice.

Per-class byte counters, logged every 5 s, showed why. Requests and disk writes are not scaled, so at scale 2048 guests take
150 to 300 of a link's 610 kB/s. One receiver then cannot take a large disk in time at all.

## Causes and changes

Runs were on 8-core machines with tmpfs, one drill each, whose speeds differ. Most changes were measured by their counters, not by
a drill of their own.

| Cause | Change | Effect at scale 2048 |
|---|---|---|
| Each lower class kept one quantum per 150 ms | That floor is at most 1% of the link | 38 to 6 kB/s per class |
| One window of one stream counted as congestion | The noise threshold covers a window | Estimates of 500–595 rose to 555–610 kB/s |
| Deadlines were judged by the whole link | The scheduler reports what the higher classes leave | Needed by the next row |
| The receiver's link was too slow | A late last copy starts over on a host that is 1.5 times as fast | 24 to 39 s on a 25 Gbit/s host, from all three uplinks |
| Two disks had the same three holders, in three of three runs | Creations announce their hosts, and choose again | One last copy in each later run |
| Pre-copies stayed on the receiver for 80 s | Hosts report urgent copies, and sources change target | They leave within about 2 s |
| 750 ms of a busy uplink hold a few frames, so the target was blamed and the migration restarted | A sample spans 512 KiB of available link | Up to 3 false restarts per host fell to 1 in 5 runs |
| A starved copy ended and dropped its extents in flight | It stays open unless an urgent copy needs its slot | Stored per sent byte rose from 0.48–0.78 to 0.94 |

Before the last four changes, both runs at scale 2048 lost VMs. With all but the last, five of five did, and the slowest
hosts were empty after 56 to 101 s.

## Tried and dropped

- **Second copies never outrank memory.** I expected that to be needed. It kept every VM in three of four runs, against four of four
  with the existing rule, so the rule stayed. It no longer applies on the uplink of a host under notice: by arithmetic, two copies and
  the memory do not fit there, and a second copy can be made from the first.
- **Moving a last copy for any gain above the safety margin.** Estimates of equal links differ by a quarter, and one copy moved four times in 20 s.
- **Keeping the received part of a response.** Not built. A response lists only differences, so a truncated one would pass stale blocks as equal.

## Not solved

- **The pause.** At scales 1024, 1536 and 2048 the longest was 227, 682 and 791 ms against 200 ms, so the drill still fails.
  The cause is inferred: one logged handoff had 56 dirty pages, which take 375 ms of a 610 kB/s link, and pages do not shrink with the scale.
  [Patches](../migration/page-deltas.md) addressed that later.
- A VM that is already in post-copy when its target begins to receive a last copy waits for that copy: once for 44 s.
- While the drill waits for convergence, its own queries take about 100 kB/s of each link, a third of what repair gets at scale 2048.
  There, one third copy was unfinished after the drill's ten minutes.

## Two changes of target were not enough

`filled-disks` with seed 2042 lost no write, but 2 of 18 VMs missed the deadline. Each had changed its target twice within 26 s,
because the urgent copies were still choosing their receivers. The limit of two changes then held each on its third target for over
90 s, beside nine idle hosts from 60 s on. That limit exists for slowness whose cause may be local. A delay that the target
itself reports is not of that kind, so it now neither counts nor is limited.
