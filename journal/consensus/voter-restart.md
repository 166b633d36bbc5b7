# Verifying a restarted voter beside a dead one

## Problem

[The first rule](rollback-detection.md) needed a report from every other voter, and erased a directory that a peer proved to be
old. Both halves failed on ordinary events:

- Destroying one voter and restarting another stopped 8 of 20 VMs and 11 of 16 catalog shards until an operator acted.
- One start from an old copy left a boot ID with the peers that the current directory lacked. When that returned, it was erased.

## Options

| Option | Verdict |
|---|---|
| Sequence numbers, checked by three of four voters | Loses an entry: only the leader saw the acknowledgement, and it may be the fourth. |
| The same, and the reporters raise their terms by a constant | Two leaders: etcd's PreVote lets one node run any number of terms ahead. |
| Three voters, and outside evidence that the machine has not rebooted | Does nothing for a power loss. Not built. |
| Read the highest term M, have M and then M+1 synced, compare log positions | Chosen. The package comment of `multiraft` states it. |

One formula covers every size: the reporters are a majority by themselves, or are all other voters. Groups below five therefore
still need everybody, so five became the default, with `evac cluster set` for existing clusters.

## What the implementation needed beyond the model

- etcd's pre-candidate also counts a late pre-vote for its *current* term, whose sender need not have that term. These are dropped.
- A candidate whose applied configuration has one voter asks nobody, so the position check is also on its vote for itself.
- A verified voter can still lack committed entries. It must not vouch for a route until its own log qualifies.
- A host without a replica cannot store a term, so its report cannot count. In a group of three, a voter that missed the creation
  then blocked a power loss for good. The unverified voter now seeds it.
- For the same reason, 6 of 450 random histories ended without a leader. A learner had replaced an unverified voter on the same host,
  and was removed again while that voter was still a member. Such a learner now stays until the voter is removed too.
- Raising the term deposes the leader. The ranked campaign starts after 200 ms at the earliest, so the deposed leader campaigns at once.
  `TestMassWakeUpHasBoundedTraffic` keeps its limits of 10 ms per proposal and 60 messages per group and restart.

## Wrong guess: witnesses are unnecessary

They are, under the assumption of one rollback per group, and the first version deleted them. The test of the erased directory
passed, because its old copies predate the VM. With old copies that contain the VM, all three holders agreed with each other and the guest
read old blocks, with three voters and with five. The erasure had prevented that.

| Option | Verdict |
|---|---|
| Commit the writer's stamp to the disk record periodically | Idle groups would send messages, and with three voters the record is rolled back too. |
| A detected host stops | A power loss with one dead and one rolled-back host no longer recovers (`no-erasure` in the model). |
| Detected hosts do not count each other's reports | Chosen. One rollback behaves as in the model, and several stop the groups that they share. |

Peers keep no watermark of a boot that was detected, so the current directory returns without suspicion. Two boots in a row from an
old copy that catches up do make the current one look old. That costs availability only if it happens to several voters of a group.

The simulation's static membership hid a second mistake: real gossip lists nobody when the store opens, so nobody would have been
asked. The host now asks agents as they appear, for 1 s. Until then it counts as rolled back, which delays only hosts that restart together.

## Model

`test/models/consensus` extends an earlier, smaller model with any sequence of voter sets, groups of three and four, replicas that are created
from snapshots or lost in a rollback, and configurations learned from tombstones. Each of 25 removals of a rule or an assumption gives its
expected violation. The searches without `-long` take about a minute of CPU.

| Search with `-long` | States |
|---|---:|
| Five voters: elections (4 terms, 2 rollbacks) | 3.3 million |
| Five voters: entries (2 rollbacks; 1 rollback with snapshots) | 9.6; 5.1 million |
| Five voters: two successive replacements | 16.1 million |
| Five voters: power loss during a replacement | 17.3 million |
| Three voters: entries (4 terms, 2 rollbacks) | 1.5 million |
| Three voters: elections during two replacements; during 3 to 5 to 3 | 10.4; 6.1 million |

Two successive replacements among seven hosts were expected to be out of reach with campaigns as steps. Those searches instead check, in
every state, the log of each voter that could win. That omits votes that precede the rollback, which only the searches of three
voters cover together with membership changes. Their first run found two leaders, by an error in the model: its initial leader had won
term 1 without anybody's vote being recorded, so a replica that was seeded at term 0 could win it again. With terms that spread by
themselves they then exceeded 20 GB, so there a voter learns a term only by voting, appending or reporting.

## Result

`scenarios/lost-voters.yaml` passed in its one run, on a 32-core machine with a load average near 50. After a power loss with one host
missing, all 20 VMs ran again 5.8 s after the agents' start. The longest restart took 7.2 s.

## Cost of five voters

`TestWaveCostIsIndependentOfFleetSize` with 30 hosts, three runs each, in virtual time:

| Code, voters | Last release | Median evacuation | Control bytes per host in 5 s: idle | During the wave |
|---|---|---|---|---|
| Before, 3 | 18.94 to 19.05 s | 1.81 to 1.83 s | 43 kB | 154 to 163 kB |
| After, 3 | 17.96 to 18.00 s | 1.81 to 1.83 s | 43 kB | 153 to 170 kB |
| After, 5 | 17.91 to 18.00 s | 1.87 s | 44 kB | 263 to 266 kB |

The earlier release comes from a timer in place of the queue's backoff. Without it, one run each gave 18.97 s and 19.51 s.

The two voters without a disk replica are taken from the VM's neighborhood. Chosen from the whole fleet, as before, they would have made a
host's number of peers grow with the fleet, and all of them would have gone to the few on-demand hosts.

## Two assumptions that did not hold

A detected rollback was forgotten at the next start. Three old copies that were restarted while their only witness was down then verified
each other and served the old value. The lost boots are now stored, in the old copy only, so the current directory stays valid.

The rule also assumes that earlier boots have ended. A copy that starts while its original is cut off is verified like any restart, and
the original later voted without the entries that the copy had acknowledged. Letting the original learn of the copy from gossip leaves a
window. Instead, a reporter drops the batches of the host's other boots, and every quorum contains such a reporter. The original exits,
because its disk replicas need a new verification too. Reporters keep this only in memory.
