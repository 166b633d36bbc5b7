# Status, admission and pool plans at 400 hosts

## Problem

`evac status` took up to 3.2 s on [400 hosts](four-drills-on-400-hosts.md), against a target of 1 s. The checks of disk risks had since been added to the status, to every creation and to the plans of pools,
and never timed at that size. With them the status took 0.69 s in the median and 1.15 s at the 90th percentile, against 0.34 and 0.79 s.

All benchmarks have 400 hosts and 6,000 disks. They ran on a shared machine of 32 cores at a load of 15 to 140, so only the ratios carry over.

## Where the time went

| Step | Before | Cause |
|---|---|---|
| Disk risks of one status | 160 to 190 ms | Both invariants were computed twice, at about 100 map lookups and 50 allocations per disk. |
| A status after the crash of a catalog leader | Until the election, or 3 s, and then a view | The read waited for a leader. |
| That view | A whole shard, decoded and encoded again | It lacked the hashes of a listing. A late answer created more work. |
| One creation without an object store | 129 ms, and a listing of the catalog | Each agent assessed all disks, and fetched all announcements of the last 10 s from one agent. |
| A plan for a surplus of 100 hosts | 14.5 s | It simulated each size in turn. |

**Two wrong guesses.** The status was suspected of starving the drill `slow-wave`. In a profile of that drill, all of it, with the hosts' answers, took about 1% of the machine.
And from the bytes of the announcements, the creation of 6,000 VMs was expected to take over a minute. It took 14.9 and 15.7 s on 400 hosts, against 9 to 15 s before the checks.

## Disk risks

Hosts are now indexes into slices, and one projection's buffers serve the next. Three alternating runs:

| | Before | After |
|---|---|---|
| First copies | 29, 36, 33 ms | 6.6, 9.3, 7.6 ms |
| Second copies, three zones | 60, 57, 46 ms | 7.3, 10.8, 8.2 ms |
| Second copies, nine zones | 148, 170, 128 ms | 25, 25, 23 ms |
| The whole summary, by computing the risks once | 62, 90, 94 ms | 40, 44, 42 ms |
| The same with 80 revoked hosts | 132, 108, 123 ms | 59, 59, 67 ms |

A temporary test compared the old and the new package on 60,000 random fleets, and found no difference. One is intended: a disk without any running host no longer counts beside another on the same ended host.
A cheap sufficient condition before the projection would have been a second rule, and was not built. The cost still grows with the pairs of zones, so a zone per host is too slow.

## Admission

| Option | Assessment |
|---|---|
| Each agent caches its listing | Each of 400 agents still receives and decodes every entry. |
| A fast check on the lowest agent, and the old path after its timeout | Overload would send every creation to the expensive path. |
| **The lowest agent assesses the waiting requests together** | Chosen. It already ordered them. A batch costs 9.5 ms, however many disks it has. |

It reuses its listing for 0.3 ms per disk and at most 2 s, in which it misses only disks that it has not admitted itself. A batch with a violation is repeated with a new listing, and then disk by disk, so
refusals are as exact as before. A refused disk no longer counts against concurrent ones. A caller leaves an agent that answers nothing for 1.5 s.
**Cost:** one agent does the work of all, and a slow one delays every creation by its batch. Tests: `TestAdmissionsOfLargeFleetShareListings`, `TestBatchAdmitsExactlyTheDisksThatFit`, `TestReusedListingRefusesNoDisk`.

**A regression,** found by an independent test of the admission (a model). The assessment now used the gossip of the lowest agent. Just after its restart that showed no running host, so it admitted a disk of 500 MiB at a limit of 64.
An agent now declines unless it knows the disk's hosts and half of the caller's fleet, and the next one is asked. `TestAgentWithAnIncompleteViewAssessesNoDisk` and the script `lowest-agent-admits-oversized-disk` show it.

## A late catalog leader

| Option | Assessment |
|---|---|
| Answer with the previous snapshot | It would be healthy exactly when a host has failed. |
| A shorter timeout | A first listing on a slow link would never complete. |
| **Ask any voter after 350 ms, and use its answer after 600 ms** | Chosen. The status has `catalog_unreachable`, so `--check` fails, and counts the shard's VMs. The read goes on, so that the next one finds the leader or a relay. |
| A read from a majority of settled voters | It would also serve `evac vm list`, but is a second protocol for linearizable reads. Not built. |

The survey of the shards now runs beside their reads, which saves 150 ms beside a late leader, and a group in an election is believed at once, which saves 150 ms more.
**Cost:** the warning shows for about 2 s after the crash of a shard's leader. Test: `TestStatusDoesNotWaitForTheElectionOfACatalogLeader`.
The first version shared the survey through `sync.OnceValue`, whose mutex stops the simulated clock. The second reported a leader behind one cut link as late in 6 of 20 schedules, because a read that knew
only the leader searched for a relay too late. The read now starts with all voters that gossip shows (0 of 60).

### On 400 hosts

One run of `zone-reclaim` had the changes up to here. The creations took 10.0 s, against 10.4 s in the run before, so **the batches gain no time there,** only the CPU time and bytes above.
Of 155 calls of the status, 15 took over 0.9 s, and the worst 3.0 s. Eight of those were the first slow call on their agent, which had probably just become the observer, with 1.0 to 2.8 s for the catalog. Such an agent opens 400 connections
and receives every entry. Four more were in the wave. The summary took 61 to 377 ms in those calls.

In one run of `ferrowood` the status took 0.29 s in the median, 0.88 s at the 90th percentile and 1.7 s at worst. Two runs before had 0.69 and 0.72 s, 1.15 and 0.89 s, and 1.8 and 1.0 s. The builds also differ elsewhere.
All ten calls of over 0.9 s fell within 36 s early in the run. One of six listings took 3.2 s, as the first call on its agent. The creations took 18.6 s, with 99% done after 11.4 s; the slowest took 8.6 s for an unknown reason.
**The target of 1 s in the worst case is thus missed.**

**The fixed delays made a first call worse.** An agent that was itself slow asked further voters for all entries, and could blame every leader: in a simulation with a round trip of 160 ms it reported 0 of 16 shards available, and received
565 to 663 kB. The delay is now at least twice the duration of the shards' survey. Counting 200 ms from its end was too short for a relay, in 4 of 40 schedules. A leader that has described its shard is awaited. The same call has all shards, and receives 272 to 355 kB.
Test: `TestFirstStatusOfDistantAgentReportsNoLateLeader`.

## Plans

| Case, one run each | Before | With faster risks | After |
|---|---|---|---|
| Steady | 433 ms | 109 ms | 33 ms |
| 40 notices | 1.35 s | 1.51 s | 0.30 s |
| A surplus of 100 | 14.5 s | 7.6 s | 0.17 s |
| The same, of which the disks need 45 | 5.8 s | | 0.37 s |
| Disks at risk, which need 64 launches | 11.2 s | 2.4 s | 1.3 s |

The five plans are unchanged. A bisection over the whole surplus would be wrong, because a very small fleet is again without a risk that hosts would reduce. So the search removes an eighth of the hosts per step.

## What remains

- `evac vm list` is linearizable, so it waits for a slow catalog leader, and about 2 s for an election.
- The first call on an agent, and one after its connections have idled for 2 minutes, needs a handshake with every host. It can exceed 1 s on 400 hosts.
- While a group has no leader and a silent voter, a status takes up to 2.7 s, because witnesses must confirm the outage.
- One silent host makes a status take 0.7 s. An agent logs `a survey was slow`, with the time of each step, for a call of over 0.9 s.
