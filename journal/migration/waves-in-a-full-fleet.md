# Waves in a full fleet

## Problem

`zone-reclaim` takes 60% of a zone from a fleet that is 75% full, on notices of 30 s, 10 s and none. A run of 23 such hosts kept only 68% of the VMs live, without an explanation.
`zone-reclaim-tenth` on a machine without idle CPU time was worse: each revoked host warned a third of its guests of their restart within a second of the notice.

## The limit

A host has 150 GiB of guests and 12.5 Gbit/s. Whole copies take 80 s, so everything depends on the standby copies.

| | Link time | Notice |
|---|---|---|
| A host whose first fills have ended: the projections of the drill | 5 to 8 s | 30 s or 10 s |
| One VM of 16 GiB without a copy, or on a target other than its holder | 8.7 s | |
| The same for 10 GiB | 5.4 s | |

The other two zones have 13,350 GiB free, and the wave displaces 12,000. A holder has 50 GiB free, and holds copies of 75 GiB from the revoked zone. When the notices of 10 s
come, 8 s after the first ones, about a third of the holders therefore lack the room for such a VM (arithmetic). The large ones among those VMs fit no other target's link.

## Causes and rules

| Cause | Rule |
|---|---|
| A first fill slowed to an eighth of the link on a host without idle CPU time, and was half done after the warm-up | The fill of a guest's only copy does not yield if the host depends on copies. The delays for late timers and slow syncs remain |
| Small guests began their second copies while large ones had none | Further fills wait while a first fill sends |
| The VMs of the crashed host restarted in their home zone, and so on hosts that got a notice 1 s later. They had no copy | A host in a zone with a wave is *endangered* if its expected notice is too short for its memory. It is the last choice for VMs and copies |
| Hosts sat idle for 5 to 8 s between the first notices of their zone and their own | An endangered host refreshes its copies in other zones without a budget: the *catch-up* |
| A VM with 10 s found its holder reserved for VMs with 30 s | It takes reservations that have 10 s more time |
| Or it found the holder full, and was too large for any other target | The holder moves one of its own VMs to that VM's holder, which takes about a second |
| A holder counted as full because of the VM's own reservation, so the plan expected all pages over the link | The plan uses the holder's disk rate once the holder is the target |
| Four transfers of a few hundred kB each, which mostly wait for round trips, left half of the link idle | A host that would miss its goal at the measured rate runs up to eight, to different targets |

A wave is two notices among the watched spot hosts of a zone, and at least an eighth of them. Heartbeats show a notice at once; gossip takes seconds, and cannot tell it from a drain.
A host watches about 22 hosts of a zone, so a threshold of a fifth would miss a wave of 30% on one host in six, and an eighth misses it on one in 50 (binomial).

## Rejected on paper

| Option | Why not |
|---|---|
| An endangered host as a concession of the search | A concession is made only after every host has been asked, and each crashed host in a sample then costs a timeout of 1 s |
| Moving VMs off endangered hosts before their notice | The other zones have no room for them, and four in ten of those hosts are spared |
| Keeping room on each holder for the largest endangered VM | 4,000 GiB, which the VMs under notice need |
| A catch-up that ignores the holder's loads | A scattered working set rewrites every block of a file. It therefore waits while a load reads the same disk |
| Keeping the pages of a VM that has just arrived on its former source | That host ends within its notice, and its own VMs need its link. It would help only a VM whose target is revoked next, which the rule for endangered hosts makes rare |
| Larger windows for hosts that lose CPU time | A burst after a stall would queue for as long as the window is, in front of every cutover. See the last section for what it might gain |

## Runs on one machine

Other work kept all 32 cores busy, at load averages of 100 to 300, so every run was marked as saturated. Each row is one run, and the builds are cumulative, so only the causes of single losses show what one rule gains.
The fleets of 20 hosts are half of `zone-reclaim-tenth` at scale 1/256, with their data in tmpfs. Except in the last row, a tenth of the VMs has client load before the notices.

| Build | Fleet and events | Live | Pause p99, ms | Lost VMs |
|---|---|---|---|---|
| ea3eb67f | `zone-reclaim-tenth` | Stopped early | | About a third of the VMs of each 30 s host was warned at once: the fills were half done |
| The rules for fills, endangered hosts, the catch-up and reservations | The same at scale 1/512, first wave only | 100 of 105 | 829 | All on the 10 s host, whose link was half idle |
| Also relocations and eight transfers | 20 hosts; three notices of 30 s and one of 10 s | 57 of 58 | 86 | Its holder moved a VM that had no copy, which took 9.7 s |
| Relocations only if they take a third of the time | 20 hosts; two notices of each kind, a slow link and a pause | 61 of 64 | 100 | Two had their holder on the slow link. One was too large for another target, and its holder found no single VM to move |
| Several VMs may move; a late VM is canceled once | The same | 56 of 58 | 169 | Both had their holder on the slow link |
| A congested holder is given up while a whole copy fits | The same | 61 of 62 | 138 | 14 GiB with its holder on the slow link: no whole copy fits 10 s |
| The same | 20 hosts under full load; a crash, three notices, replacements and a second wave | 73 of 73 | 58 | |

The catch-up lowered the planned link time of the 10 s hosts to 1.4 and 1.7 s, from the 5 to 8 s of the hosts that were revoked first.

**The slow link is useless at this scale.** It has 1.2 MB/s, of which the guests' disk writes and packets took 0.45 and Raft up to 0.6. The drill rounds those up, or cannot scale them.
I first blamed the link estimator, and a trace of every interval showed that it was right.

**A livelock.** A late migration was canceled for a suspension. Without a migration the VM was predicted on the best target, looked punctual, and started again: 25 times in 2 s, until it restarted.

`TestScenarioFile` was meant to give these runs without noise. It needs over 12 GB and five CPU minutes for 40 hosts at scale 1/1024, and no run of it was completed.

## The first run on 400 hosts

`zone-reclaim` on 93 machines kept 1,190 of 1,301 VMs live (0.915), and 94% of the brokers. The fills were complete, and the median host planned 6.5 s. It needed 25.6 s.

| Lost VMs, from the logs | Notice of 30 s | Notice of 10 s |
|---|---|---|
| The holder was on a slow link | 17 | 5 |
| A prefetch over a third host's link was too slow | 18 | 20 |
| The transfer to the holder did not end | 7 | 17 |
| No prefetch ended, mostly while the holder made room | 5 | 23 |

**More transfers gave less throughput.** With round trips under 20 ms, a host with one transfer moved 4.3 MB/s of its 6.1, and one with four or more 2.3 (medians of 34 and 224 samples of a second).
A cutover whose round trip to the VM's group takes 20 ms [suspends the other transfers](../performance/cutover-contention.md) of both hosts for 0.5 s, and repeats that for up to 1.5 s. The rule assumes that they cause the delay.
Here the machines did, and nearly every cutover had such a round trip. The run at scale 1/512 above had shown the same, and I had put it down to noise. A host now does neither
unless half of the time to its goal leaves 2 s for each cutover.

**The rule for congested holders fired on dips.** It judged by the measured rate, which those suspensions had lowered, and about twelve VMs gave up healthy holders whose estimates had dipped to a quarter.
It now judges by the holder's offer alone. After such a change the plan also counted on the holder's pages for 4 s more; it now expects a whole copy.

**What remains.** Five machines lost 42 to 62% of their CPU time. With round trips over 50 ms a single transfer moved 0.8 MB/s, because its window follows the path's lowest round trip.
The hosts that appear most often in the pauses over 200 ms are those with that loss, or with a slow link.

## Replicas and votes on short notices

Their replacement [yields to migrations](../performance/wave-overload.md) for 25 to 40% of a notice. On 400 hosts the last votes had left 17.2 s after a notice and the disks were safe after 26.9 s at most, and the median
host was released 0.1 s after its last VM. On 20 hosts, where the VMs left within 8 s, the release came after 12 to 13 s of 30, and the disks of a host with 10 s were safe after 4 to 7 s. No run left a Raft replica on a revoked host.
The leaving replica serves until its replacement is complete, so the wait removes no copy and no vote
before the deadline. It stays: the replacements' Raft traffic alone filled half of a slow link, and an earlier start would put it beside the migrations.

## The second round

The [windows and the estimator](windows-under-jitter.md) came first. A model then read the logs of drills with 13 and 14 hosts, one of them on a slow link, and of a run on 400 hosts.
The builds are cumulative, so each row names the loss that its rule removes, and no rule has a figure of its own.

| Seen | Rule | Test |
|---|---|---|
| A request to a slow holder held up all searches for 1 s. After 0.9 s without a target, three VMs began their suspensions | Other VMs wait 200 ms for a holder | `TestSilentStandbyHolderDelaysOnlyItsOwnVM` |
| All three were due because one had the slow holder | A busy holder makes only its own VMs due | "only one holder is busy" |
| On 400 hosts, three VMs began their suspensions 2 s into a notice of 30 s, without a reported shortage, so probably before their first searches had ended | A first search may take a quarter of the time, and the next one starts after 200 ms | "its first search has not ended" |
| A slow holder offered 0.5 MB/s and received 0.02. Its VMs left after 17 and 19 s | Beside a low offer, the measured rate and the other senders count. The next run left after 7 and 11 s | "congested, and receiving less" |
| Such a VM then sent its whole copy behind all other transfers | The pages of an unreliable holder keep the planned rank | `TestVMWhoseHolderIsLeavingKeepsItsRankOnTheLink` |
| From the code: a slow host is soon the emptiest, and a prefetch accepted a target with 7% of the link | Placement under a deadline uses the measured rate, and a prefetch asks for three times the rate that meets the goal | `TestVMWithADeadlinePrefersAFullerHostToOneWhoseLinkHasSlowed` |
| From the code: a holder made room for one VM at a time, and only for one whose copy missed the goal | It does so for every VM whose copy takes a third of the time, in the order of the requests. Such a VM also accepts a degraded holder | `TestUrgentVMsGetAwaitedRoomInTheOrderOfTheirRequests` |
| A holder made room by a move to the slow host, which took 10 s | It asks the holders of its VMs in parallel, and skips the slow ones | None |
| With round trips of 30 ms, hosts with 10 s began prefetches 300 ms apart and ran four transfers. Moves of 0.5 MB started after 5 to 7 s | If the round trips of one move after the other would miss the goal, all moves to holders start at once | "short of round trips" |
| The machines were saturated from second 8 on | Uploads other than catch-ups wait until the wave's VMs have left | `TestFillsOfOtherZonesWaitUntilTheVMsOfAWaveHaveLeft` |
| The longest pauses of a drill with 14 hosts, 140 and 71 ms, were the two moves to the slow host | A VM leaves a congested holder that needs over 100 ms for the pages of a pause, if a full copy meets the goal. The next run's longest pause was 85 ms | "too congested for a pause" |
| On 400 hosts, a slow host's advisory drain ran about ten migrations at once, with pauses of 190 to 490 ms | Such a drain runs one at a time | "a serial drain" |

The drill with 14 hosts kept 41 of 44 VMs live with the first, second, fourth, sixth and seventh rule, and 46 of 46 in both later runs. All had one seed and a busy machine.
The quoted names are cases of `TestDecideActions` and of the test of `planSuspensions`.

### The run on 400 hosts

It had the wider windows and the first, second, fourth, sixth and seventh rule (7ba2378d). It gave no report, because a gateway was overloaded, and a fault of the setup had moved 224 VMs into one surviving zone. These counts of the first wave come from the agents' logs.

| Lost VMs | Notice of 30 s | Notice of 10 s |
|---|---|---|
| The first run | 47 | 65 |
| This run, of about 955 and 200 | 5 | 68 |
| The move to the holder began too late, or did not end | 0 | 23 |
| A prefetch over a third host's link | 0 | 21 |
| No migration began | 3 | 16 |
| The holder was on a slow link | 2 | 8 |

The hosts with 30 s sent for about 10 s, against a plan of 6 s: a sixth of all moves went to a third host, and their sources sent the pages that the holders had not supplied yet.

**The notices of 10 s arrive with the replacements of the first 64 hosts.** From second 7.5 on, those replace about 12,000 votes and 2,900 disk replicas, which is more bytes than all migrations. The median machine
then carried 35 MB/s and 39,000 packets/s under a CPU pressure of 59%, and the median round trip of a lease rose from under 20 ms to 41 ms by second 14. Half of the moves that made room took over 3.4 s. The refills of lost standby copies are up to 70 GB more, by arithmetic.
The replacements do not yield to a host with an earlier deadline, since that would leave the first hosts 12 s for work that has taken 15.

**What no schedule saves.** About 4% of the VMs have their holder on a slow link, and a VM over 12 GiB then fits no notice of 10 s. That is about three VMs of a run.

### The run with all rules

On 66181c85, with seed 1, **1,264 of 1,286 VMs stayed live (0.983), and every broker.** That meets the target of 0.98 by three VMs, in one run. The drill still failed, for a p99 of the pause of 797 ms and five cutovers without a probe.
The build also has changes of the disks, the gateways and the Raft traffic, and the machines were others, so the gain is not that of these rules alone.

| Lost VMs, from the logs | Notice of 30 s | Notice of 10 s |
|---|---|---|
| The move to the holder did not end | 0 | 1 |
| A prefetch over a third host's link | 0 | 6 |
| No migration began | 0 | 7 |
| The holder was on a slow link | 3 | 5 |

The median host with 10 s moved its last VM after 6.5 s. The median round trip of a lease stayed within 21 ms until second 16.

### Not changed

| Suspect | Measurement |
|---|---|
| Advisory drains take the memory that the wave needs | `host_slow` drains 1% of the hosts per minute, so about 300 GiB of the spare 4,000 GiB |
| Rebalancing | It waits for 30 to 120 s without migrations nearby |
| `TestScenarioFile` as the test bench | 30 hosts at scale 1/1024 take 8 CPU minutes and 19 GB, and no run was completed. Their hosts with 10 s were empty after 4 and 6 s, and after 2.4 and 3 s with the seventh rule. It has no slow links and no shared machines |
