# One deadline scheduler

## Problem

`BuildPlan` was pure, but a loop overrode it with stateful rules. Seven of them could be disabled together without a failing test.
Headers were counted twice, and links were claimed by two protocols. A post-copy over a path of 8 ms stalled requests for seconds,
and `slow-targets` missed its ratio.

## Design

`Decide` maps a snapshot to actions and ranks. Its caller keeps only measurements, and a count of changed targets.

| Before | Now |
|---|---|
| Overlap by remaining bytes, underuse in steps, a shared last rank | Start a transfer if those before it cannot supply the link for the setup time, or underuse it |
| Ranks fixed at the start | Recomputed in every pass |
| Ingress claims, polls of target loads, rebuild claims | One lease table in the receiver's link scheduler |
| Post-copy unless the target is leaving | Also throttle if packet rate times fault time exceeds a third |
| Repair waited for 7 to 18 s | It yields while a heartbeat shows migrations, for at most 40% of the notice |

Named numeric constants in `evacuation` fell from 35 to 18, partly because several rules now share `safetyFactor` and `sufficientFraction`.
Those of `linksched` rose from 49 to 59 with [guest shares](../disks/guest-shares.md), leases and loss detection, and those of the pre-copy policy from
19 to 20. Of 23 mutations that each remove one condition of the decision or the meter, five survived the first tests, and none survives now.

Changing ranks made the early start of a long transfer safe, which [had been rejected](transfer-order.md): it loses its rank when it
endangers smaller VMs.

The fault time is the round trip of a lease renewal, which includes both agents' waits for a processor. A throttled guest never reaches
the post-copy failpoint, so that failpoint now leaves its last 5% to a post-copy. Forcing a whole post-copy paused one VM for 2 s.

## Measurements

Machines of 8 cores with tmpfs, one drill each, unless noted. Each figure is one run. The builds differ slightly, and the later ones include
the work on the page path, so no row shows one change alone. "Before" is a4cf1d5.

| Scenario | Figure | Before | Now |
|---|---|---|---|
| `slow-targets` | Ratio | 1.195 | 1.112, 1.110 |
| `mixed-hosts` | Ratio | 1.248 | 1.168, 1.164, 1.166 |
| `wave-cold` cut to 12 hosts | Ratio | 1.163 | 1.147 |
| `wave` cut to 9 hosts | Ratio | 0.061 | 0.058 |
| `missed-deadline` | Live fraction | 0.536, 0.556, 0.500 | 0.519, 0.536, 0.519 |
| `postcopy-slow-link` | Pause, ms | 1,579 | 33, 48 |
| | Page writes achieved | 26% | 14%, 14% |
| `postcopy-busy-cpus` | Pause, ms | 119 | 61 |
| The same on 4 cores | Pause, ms | 3,715 | **521, 477, 508** |
| `hot-writers` | Pause, ms | 798 (shortened) | **208** (shortened), **317, 240** |
| `busy-guests`, shortened | Pause, ms | 2,839, and a VM lost | 188, **303** |
| `busy-guests` | Pause, ms | | **327, 863** |
| `busy-guests` on 32 shared cores | Pause, longest disk write, ms | | 53, 131 |
| | Page writes achieved | | 18% |

- The bold runs fail. Where sampled, their machines had under 6% idle time. In the one log of `postcopy-busy-cpus` that was read, guests were parked for only
  25 to 40 ms, so the gaps are taken to be waits for a processor.
- In `missed-deadline` both builds sent 199 to 200 MB per host in the second pair of runs. The count follows the random placement.
- The slowest host sets the ratio of `mixed-hosts`. At 4.9 MB/s, small frames and the 3% headroom leave about 88% for pages.
  The headroom was kept, because Ethernet's preamble and gap need half of it.
- `host plan` was within 10% in `slow-targets`, `mixed-hosts` and both cut waves. It knows nothing of a last copy or of a shortage of
  processors or targets: `last-copy` took 4 s instead of 0.5, and `capacity` 1.4 s instead of 0.8.

### Random deadlines

The simulation gives each fleet 1.25 times a bound on its wire bytes, plus the stop margin. With links of 8 to 20 MB/s, 99 and 98 of 100
fleets kept every VM, at a median of 1.09 times the bound. Each miss was the last VM of a host with two, apparently on a slower target while a
second source used the faster ones. Asking for a target fast enough for the deadline saved one of those three fleets, and lost 4 of 100 new ones,
so it was dropped.

The first version of that test had links of 2 to 5 MB/s, and 28 of 100 fleets missed. There the floor of 145 kB/s per guest flow takes up to a quarter
of the link. The links were raised together with three changes: guests keep 5% instead of 10%, a source avoids its own busy targets, and a long
transfer with a target of its own starts early under any notice that fits.

The test now runs its three fleets at both rates; the slow ones passed 153 of 153 runs. Of seeds 2001 to 2100 on slow links, five each lost one VM at 2a50837. Four were traced later. In one, two VMs each had a target slower than
the source's link, and the second got what the first left of it until it was too late. In the others the link was busy throughout, and the last VM, started last, did not end in a notice of 4 to 6 s.
Letting a transfer lead 15% earlier changed little: 7 of 10 runs missed, against 4 of 5, so it was dropped. `TestEveryVMStaysLiveInHardestFleetsOnSlowLinks` runs them, and is marked as expected to fail.

## What failed

- **One sample of an idle link started another transfer.** On a busy machine, four hot guests were then in pre-copy at once. It now takes two samples.
- **A local limit looked like a slow target.** When a source's link collapsed on a busy machine, the estimator took the queue for scheduling
  delay, and two VMs each changed their target twice and lost their standby pages. A target is no longer blamed if several were equally slow.
  The estimator is still blind there.

## Jitter and policers

The gap between the two lowest probe delays of an interval has about the mean of the lowest one if there is no queue, and a slow peer does not affect it.
It now raises the noise threshold. A loss of 8% of the probes, apart from those to the worst peer, lowers the rate as a queue does. Both are tested on
the link model from 3 Mbit/s to 100 Gbit/s, and neither on a real network. A policer that drops less remains unseen.

## Moves that nobody saw coming

With rebalancing, `wave` (seed 101, seven machines) failed its evidence check: 3 of 31 optional moves had no pause sample.
A move that adopts a resident copy ends between two polls of its host, so the drill started its probe too late. Any other
client of the API has the same problem, because no notice or request precedes such a move.

| Option | Verdict |
|---|---|
| Excuse optional moves from the check | Leaves their pauses unmeasured |
| Probe every VM, or poll every host each 50 ms | 63,000 more requests or 840 calls per second in `wave` (arithmetic), and polling still races |
| List the move in the host's status 3 s ahead | Chosen. It delays only moves without a deadline, and the check is unchanged |

Moves that make room for a large VM have a deadline, so they are not announced and can still escape the probe.

In `short-notice-heaps`, eight hosts then rebalanced onto one replacement host at once, and the moves outlasted the drill's wait
for convergence, which counted only disk bytes as progress. A target now takes one optional move at a time, and the wait counts
memory too. No wait can exclude a move during the final checks, because hosts look again every 30 to 60 s. Cordoning every host
would, but it also changes the placement of disks and voters. The drill therefore uses a cluster setting that pauses
rebalancing, which an operator needs for a change freeze anyway.

## Slow links again

At 2 to 5 MB/s (`EVAC_SIMULATION_MIN_LINK_RATE=2000000`), 16 of 40 fleets still missed. The bound was not at fault: for eleven later misses, a search over all
assignments of VMs to targets found one that meets it. The sets of seeds differ, and a run is not deterministic.

| Cause | Change | Misses afterwards |
|---|---|---|
| Floods kept 12 to 25% of the link, and all of it until a target was found | A share's floor is at most 1% of the link, and guests yield from the notice on | 4 of 16, from 8 |
| A guest of 2 MB resent a fifth of its pages to measure patches | That round is limited to 8% of the guest | 8 of 60, against 18 in a similar build without it |
| A VM at risk, or behind a higher priority, waited while a slow target left the link half idle | It starts at the lowest rank, or leads if every VM fits. A transfer is critical once it would outlast the plan | 12 of 100; no gain shown alone |
| A fast target that was busy with a small VM counted as half as fast | It counts as delayed by those bytes | 6 of 100 |

Most misses that remain are a large VM on a slow target, after a smaller one or the other source took the fast one. Avoiding that needs one assignment for all VMs of a wave.

The scheduler now admits 98% of the link instead of 97%. In alternating runs `mixed-hosts` had 1.166 and 1.132, against 1.183 between them. Its slowest host sends 1.063 wire bytes
per byte of memory, and 5% of its uplink goes to guests, control traffic and disks with two leaving replicas. The change exposed that the estimate under a policer at
3 Mbit/s followed whether an interval held one quantum or two.

The named constants of `linksched` were not reduced, and [yielding CPU time](../performance/cpu-shortage.md) added two. Merging those that happen to be equal would only have hidden them.

## Loads that share a link

Standby loads onto a host that is not their holder share its downlink evenly. They therefore end together, and if their sum is too long for the notice,
[all VMs are lost](../performance/refresh-cost.md#loads-that-share-a-link).

| Option | Verdict |
|---|---|
| Rank the fetch streams | The later loads starve, and their stall timeout cancels them |
| Count the reserved targets' links in the plan | Sees no other source, and a reservation does not bind the transfer |
| One load per target | Leaves the link half idle whenever two loads share a holder |
| The target's lease table admits a load if all of its loads meet the goal, up to four | Chosen. Where they fit, only the count can delay one |

A refused VM keeps its reservation and waits. In the simulation, six VMs of 1 s each with 4.5 s onto one host had 0 survivors before and 4 now.
The first version counted a migration only until its load ended. The next load then starved the stale pages that followed, so it now counts to its end.
With VMs of 2 MB only 3 of 10 survive where five would fit, apparently because the source reclaims blocks that are already being fetched.
Priorities order the loads of one source, but not those of different sources. A load that its holder's link slows can leave the target's link
partly idle while others wait.

One run of `notice-curve` at scale 512 on a saturated machine, with two rules that were later dropped, saved 5 of 14 VMs at 20 s and 1 of 12 at 10 s. All six
needed a remote load. It has no counterpart without admission. Loads that began too late to end still ran, because the plan does not count their duration.

## Healthy targets that looked slow

| Case | Change |
|---|---|
| A transfer was aborted 0.9 s after its own load, at 71 kB/s. Its logs were lost; the suspected cause is other VMs' loads, which have several streams each | A starvation must outlast the backlog that the target's leases showed |
| A source without idle CPU time left two targets, and had the same rate with the third | Such a source, or one that had a similar rate before, keeps a target that meets the goal |
| An urgent copy of 2 s was a reason to give up a holder | The cost of a change includes the standby pages |

Resetting the count while the target has any load was the first version. Two VMs on a collapsed link would have excused each other for ever.
All three are tested on the decision function only.

## The last 7% of random deadlines

The guess was that most misses at 2 to 5 MB/s are a large VM on a slow target. Of seven logs, three had one source whose link was the limit, and a fourth
two such sources. These notices last 3 to 6 s. Packets that floods had queued cost up to 0.2 s, and a hot guest of 1 to 4 MB resends 8 to 20% of its pages before the scan that ends
its pre-copy. A post-copy of such a guest also takes the link through its faults, whatever its rank.

Seeds 2001 to 2100, one run each. The change in time is the mean over the same seeds, as a fraction of the bound, with a standard error of 0.003 to 0.005.

| Variant | Misses | Time | Kept |
|---|---|---|---|
| Before | 7 of 94 | | |
| Another source's transfer costs its remaining bytes, instead of halving the rate | 4 of 61 | +0.003 | Yes |
| Also, a late transfer leads post-copies while all VMs fit | 7 of 100 | -0.006 | Yes |
| Also, no tolerance for an idle link behind the goal, and post-copy at 1% of waste if the plan is tight | 5 of 60 | -0.003 | No |
| No tolerance, and the last VM asks for a target as fast as the link | 7 of 100 | -0.007 | No |

No variant saved more fleets. The two that were kept correct the cost model and add no condition. Displacing reservations by slack was not
built, because no host in these fleets lacks memory.

## Forecast and constants

In two runs of `busy-guests`, `host plan` was 7% and 5% too low for the host without a fault. The other host loses 70% of its link 4 s after
the notice, and took 2.2 and 2.8 times its forecast.

Counted by declaration, derived ones included, `evacuation` has 22 numeric constants against 31 in version 1, and `linksched` 61 against 49.
Five of the 22 belong to rebalancing and zone repair, which version 1 lacked.
