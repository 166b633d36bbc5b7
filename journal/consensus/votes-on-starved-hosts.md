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
