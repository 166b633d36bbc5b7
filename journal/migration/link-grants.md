# A target grants its link

## Problem

A source orders only its own transfers, and sources shared a target's link evenly. The only remedy was to [abort](priority-on-a-shared-link.md) one migration. That
wasted what it had sent, so it needed a margin of three times the restart. With less, a VM with an early deadline restarted although all would have fitted in turn.

## Options

| Option | Verdict |
|---|---|
| A smaller margin for the abort | Risks a VM that is certain to arrive, on an estimate of other hosts' rates |
| A message that pauses the sender | Needs the same for every standby holder, and idles the link while the leader cannot fill it |
| **The target ranks its flow-control credit by VM** | Chosen. Holders obey without knowing, and a waiting transfer gets whatever the leader leaves |
| Always rank by deadline | Rejected on paper. Two sources at 60% of the link, each with 10 s of it to send, end after 20 s together, but after 22.2 s in order |

`grantLink` predicts both even sharing and an order, and takes the order only if more VMs arrive, by priority, or more have a margin of 15%. The order admits VMs by priority
and serves them by deadline. A wrong verdict costs little, because the next lease renewal, 200 ms later, revises it and no page is lost.

Four rules took a waiting transfer for a broken one, and now read the wait from the lease's reply: the stall timeout of a pre-copy, that of a standby load, the
change of a starved target, and the choice of a throttle or a post-copy. A transfer counts as waiting only behind one that runs, because a merely planned one takes no link time. The abort went, and with it the reservation that kept the aborted VM's memory.

## Onward capacity

A VM that moved to a host with an earlier deadline needed a third host for its next move. The source [only asked](move-without-onward-room.md) whether one had room, so another VM could take it.
The source now reserves that room, without preempting any reservation, and renews it during the pre-copy. It lasts 10 s more, in which the target makes its own.

## Random fleets

Seeds 2001 to 2100 on links of 2 to 5 MB/s, whose bytes fit 80% of the notice. One run each; the order of goroutines differs between runs of a seed.

| Build | Fleets that lost a VM | Time as a multiple of the bound: median, 90th percentile |
|---|---|---|
| Before | 8: 2015, 2021, 2027, 2032, 2041, 2056, 2060, 2084 | 1.17, 1.27 |
| Predictor and grants | 6: 2021, 2027, 2041, 2056, 2060, 2084 | 1.18, 1.26 |
| Also an early post-copy | 3: 2015, 2027, 2084 | 1.15, 1.22 |
| With the [rules for waves](waves-in-a-full-fleet.md) (752d47e2) | 2: 2015, 2084 | Not computed |
| Also counting the pages that a leaving holder owes (62443cbe); only about 55 seeds | 2: 2015, 2047 | Not computed |
| With the [second round for waves](waves-in-a-full-fleet.md#the-second-round) (1e4e76af) | 1: 2047. Of seeds 2101 to 2200: 2120, 2139, 2170 | Not computed |

The first two rows differ by no more than two runs of one build do.

I expected the grants to close `missed-deadline-on-slow-links`. They do not: these sources have equal deadlines, and traces of every plan showed other causes.

| Seeds | Cause | State |
|---|---|---|
| 2021, 2041, 2056 | The uplink is the limit, and each busy guest sends about 0.4 MB twice before its waste starts a post-copy. That is a tenth of all bytes | Fixed: without spare time, the next VM goes to post-copy as soon as only its working set remains. 0 of 18 runs failed |
| 2060 | The same, and both sources use the slowest target | The first version let every running VM do that. A low priority then overtook a high one by its cutover, so only the next VM may |
| 2027 | The notice leaves 1.9 s. The start takes 0.15 s, guests keep 5% of the link, and the last target is slower than the uplink | Open; it misses by 30 ms |
| 2084 | The largest VM goes to the slowest target while the other source uses the faster ones | Open. It needs an assignment of VMs to targets across sources |
| 2015 | I had blamed a standby load on a slow target. The holder was the other source, and the VM sent that holder's pages behind all other transfers, although the plan ranked it first | Fixed: 12 of 12 schedules pass |
| 2047, 2120, 2139, 2170 | The largest VM ends alone, on a target that is slower than its source, or the sum of the targets is the limit | Open, like 2084 |

## A standby load on a shared link

`TestMigrationThatWaitsLongForTheTargetsLinkIsNotAborted` with standby copies lost the VM that has the link in 3 of 32 runs. Its 13.7 MB fit 82% of the 17.4 s. For a while the test permitted
that restart, which was wrong. It now requires a live move of both VMs without an abort.

My first guess was that a third of the standby pages were stale. Most of that third were pages that the source had reclaimed. Traces of every plan showed two other causes.

| Cause | Rule | Failed schedules | Time of the move |
|---|---|---|---|
| | None | 6 of 36 | |
| A probe of a few pages sometimes measured that patches save 15 to 20%. The target then loaded 1.3 MB of stale pages as bases, and received most of them again | A load omits the bases if the target's link would miss the goal with them, and would outlast the source's | 0 of 48 | 17.0 to 17.2 s |
| Near the end, even sharing seemed to suffice, and the target gave up its order. The other VM's load has four streams, so this VM got a fifth of the link and not half | An order lasts until the VMs that needed it have arrived, unless sharing becomes better | 0 of 18, with both rules | 16.0 to 16.7 s |

The second rule was not measured alone. Two alternatives were rejected on paper. A higher threshold for patches only moves the loss, because a base always costs the target a whole page.
Shares by the number of streams would still give away the slack as soon as it appears, since every renewal predicts again.

About 0.7 s is still lost where the load meets the reclaimed pages, because both senders supply the last three blocks.

## Tests

`TestTargetOrdersSourcesOnlyIfThatSavesAVM`, `TestOrderLastsUntilTheEndangeredVMHasArrived`, `TestBasesAreOmittedIfTheTargetsLinkEndsLastAndMissesTheGoal`,
`TestTargetSavesEveryVMIfAnyOrderDoes`, `TestReceiverOrdersSendersByGrantRankUntilThatExpires`,
`TestSlightlyLaterDeadlineOfAnotherSourceYieldsTheTargetsLink` and `TestVMThatMovesToALeavingHostKeepsTheCapacityForItsOnwardMove`.

## A VM with little slack lost its claim

`TestPriorityThatWaitsBehindOtherVMsClaimsTheTargetsLink` failed on 7 of 44 schedules. Its VM has about 0.3 s of slack, and one prediction of lateness gave the link to a lower priority for good.
The source marked the VM as blocking although every VM that fits preceded it, and the target ordered the leases outside a plan by their arrival instead of their priority. With both corrected, 30 of 30 schedules pass.
