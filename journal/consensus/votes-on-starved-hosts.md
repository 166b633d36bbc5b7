# Four short notices on starved hosts left groups without a leader

**Found by** an independent test of histories (a model), once. It is reproduced, and open as `votes-miss-short-notice-on-starved-hosts`.

In the simulation, four of a VM's five voters get a notice of 15 s, among ten hosts that run for 50 ms per period, and whose syncs take half a period.

| Period | Result |
|---|---|
| 100, 200 and 400 ms, two runs each | Every vote has left at the deadline. |
| 800 ms, two runs | 2 to 11 replicas remain on each revoked host, and some groups lose their majority. |
| 1.2 s, one run | 18 to 28 remain. |

**Cause.** No group was stuck: they ran out of time. At 800 ms a round trip with its sync takes over a second, and a replacement is a chain of about ten: the leader's transfer, the choice of hosts, a probe,
the learners' commit and snapshot, and the two commits of the joint configuration. The lost groups had learners or a joint configuration, except one address group, which had not begun.
The three groups of a VM wait for the VM group's leader, which is one link that could go. Any chain is too long for some delay, and a forced recovery then rebuilds the groups.

**Tests.** `TestGroupsLeaveStarvedHostsWithinShortNotice`, and the marked `TestGroupsLeaveSeverelyStarvedHostsWithinShortNotice`.

## Six of nine hosts, with a notice of 25 s

An independent test of migrations (a model) met it on real processes, once, at a load average of 100 to 190 on 32 cores. The cluster had 46 VMs, and its memory was 80% full.

| Time | Event |
|---|---|
| 0 s | All six hosts of two zones get their notice. Groups have five voters, typically three of them on those hosts. |
| 3 to 8 s | Six replacements start. |
| 5 to 8 s | The leaders of 40 VMs hand their groups over, nearly all to a revoked voter. |
| 15 to 21 s | One revoked host reports `host_slow`, and calls fail on slow agents. |
| 25 s | The revoked hosts still have 4 to 26 replicas each, from 64 to 93. None is released, and 23 VMs have not left. |
| 193 s | 12 VMs have a group without a leader. |

Three of those VMs report that three of five voters are gone. Nine report that every voter answers, which [described another set of voters](outage-names-wrong-voters.md). In eight, the VM group has a leader
and five new voters, and the disk or address group has no leader: the VM group waits only 500 ms for them. In the ninth, the VM group itself has new voters and no leader, as in a joint configuration.
The run did not record the configurations of those nine groups, so their lost majority is inferred from the replicas that remained on the revoked hosts.

It is no regression of the ballots, the erasure of released hosts or the handling of store failures. No agent restarted with its data, no host of that wave was released, and no store failure was logged.
The reused names belonged to new host IDs. A simulation of that wave with 12 VMs loses groups before those changes too:

| Code | Runs that lose a group, period of 400 ms | Period of 600 ms | Handovers |
|---|---|---|---|
| Before those changes | 3 of 8 | 7 of 8 | 108 |
| With them | 2 of 7 | 5 of 7 | 93 |
| With them and a second search, see below | 0 of 7 | 6 of 7 | 7 |

### Needless handovers

A leader that is [short of voters](leader-without-connections.md) compares the result of its last search with new searches of the other voters. If hosts have joined in between, every voter finds more,
and the one with the lowest ID gets the leadership, even if it is revoked.

**Tried.** A second search by the leader, just before the comparison, removes nearly all of those handovers. It did not clearly save groups, and it can delay a necessary handover by up to 3 s, so it was not kept.
