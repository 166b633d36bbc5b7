# Fixed timeouts discarded work while every host was late

**Found by** the drill `slow-wave` with [the limit on unfinished work](work-limit.md), on a machine that also compiled and lost 21% of its CPU time to other machines. The fleet collapsed again.
The logs of its 120 agents show three more ways in which lateness created work:

| In the logs | Cause | Fix |
|---|---|---|
| All 40 creations failed. | An attempt had 3 s. It was then removed, and repeated with other hosts, which were as late. With syncs of 2.2 s no creation could ever succeed. | `WorkLimit.WithTimeout` renews a timeout up to three times while the host sees delay. The reservation of memory is renewed meanwhile, and the catalog waits as long before it removes an unfinished creation. |
| VMs were evicted from hosts that showed signs of life, after 27 to 34 s. | Signs of life counted for 15 s, however late the other hosts were. Each restart loaded another starved host. | The 15 s are multiplied by the delay factor, up to 2 minutes. A crashed host shows no signs, so its detection takes no longer. |
| 395 migrations were aborted and 41 completed. Sampled causes were "step preparing made no progress for 10s". | The timeout selected another target. | It is multiplied by the common delay factor, up to 40 s. |

**Wrong guess.** Choosing a creation's timeout at its start was not enough: an idle host has no recent sync, and so sees the delay only during the attempt.

**Not built.** Creations take no slot of the limit. A burst is admitted before any step is late, so slots would not have helped in this case, and would refuse requests on a host that is only briefly slow.

**Costs.** Under delay, a creation whose chosen host has crashed tries another after 12 s instead of 3. A host that can only answer calls keeps its unreachable VMs for up to 2 minutes while most hosts are late.

**Not shown.** These changes have not been measured in `slow-wave`, which needs an idle machine. A quarter of it on four shared CPUs, with 43% of the time stolen, collapsed in its setup.
A profile of that state was flat: a third of the time was in system calls, and no part of evac had over 7%. So the fleet's idle cost, and not one loop, then exceeded the CPUs.

**Tests.** `TestCreationsCompleteAtTheirFirstAttemptWhileAllHostsAreLate` (simulation), `TestTimeoutIsRenewedOnlyWhileTheHostSeesDelay`, `TestCommonDelayExtendsTheSignsOfLife` and `TestCommonDelayExtendsTheWaitForATargetThatAnswersProbes`.
