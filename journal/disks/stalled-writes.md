# What stalled the writes of VMs that do not move

**Found by** the drills: such writes took up to 19 s on one machine, and minutes on 400 hosts.

## Method

A device now attributes its time to causes, and logs them for each request of over a second: `a disk request was slow`. The experiments ran a smaller `slow-wave`: 30 hosts and 450 VMs at scale 1/1024,
without standby copies, with 0.5 writes per second and VM, and 4 for every twentieth. From time 0 one host per zone is slow as in that scenario, and at 30 s three hosts are revoked.
Other work kept the load average of the 32 cores between 40 and 220. The files were on tmpfs.

## Causes

**A slow member that could not leave its log.** A host whose syncs take 300 ms needs 1 to 2 s per entry, because the journal and the mark each wait for the previous sync and their own.
It was the cause of 976 of the 997 slow requests that waited for the log. A guest executes the commands of a connection in order, and the drill has two, so 2 s per write became 35 s.

- A member leaves only if two others on staying hosts have the entry. Beside a revoked member it stayed for good, and the replacement of the revoked one waited for the migrations.
- Beside a second slow member, its timeout was 20 times that member's latency.
- That latency was a peak over all disks of the host. One disk with two slow members, or one retransmission, so extended the timeouts of all others to many seconds.
- A common delay of 100 ms, which one stall of the writer's own host causes for 10 s, made every timeout 2 s.

**The clients' congestion control.** In another run one connection drained one write every 7 to 14 s, for over two minutes after a link fault had ended. The VM's other connection took 3 ms, and no agent
logged a slow request. `ss -ti` showed a round trip of 9 ms, 23,853 unsent bytes and `bbr:(bw:3096bps,pacing_gain:1) pacing_rate 3064bps`. BBR is the default of the test machines. It takes lasting loss for
a policer, and then keeps that rate for 48 round trips. The drill's final checks waited for that connection too. This fits the stalls of minutes and the unchecked disks on 400 hosts, whose gateways dropped
packets. It was not observed there.

## Changes

| Change | Reason |
|---|---|
| The timeout follows the median over the hosts that store writes, and four times the second member of the same entry. | A minority of slow hosts does not move a median. |
| Of the common delay, only the part over 160 ms counts 20 times. The timeout is at least four times the whole. | One short stall explains that much. |
| It is 700 ms instead of 1 s for a host that answers probes. | That still spans two retransmissions, and leaves time for two Raft commits within a second. |
| A host that reports itself as slow gets 200 ms, and needs no verdict of `Outliers`. | The backoff between verdicts kept the second and third slow host in the logs. |
| A lagging member that cannot leave is reported at once, if the fleet has a healthy spare host. | The leader adds a successor, beside which the member can leave. The log never has fewer copies. |
| The second removal from a slow host lasts 8 s, and the third until the replica is replaced. | Six changes of members instead of ten. |
| A writer reads the record every 2.5 s instead of every 0.5 s while a replica is absent. | Each read wakes the group. They fell from over 4,000 to 1,020 to 1,407 per run. |
| A read leaves a replica that the log has removed. | It waited 1.5 s for a stopped host, and the guest's writes behind it. It now takes at most 0.5 s. |

## Results

Writes of the VMs that never ran on a slow or revoked host, from time 0, as the clients saw them. The changes were not measured one by one. The runs of the two versions alternated only loosely, and the later ones include further changes.

| Version | Writes | Over 1 s | p99, ms | Longest, s | Changes of members | Added replicas |
|---|---|---|---|---|---|---|
| Before | 40,541; 38,668; 33,674 | 1,627; 848; 607 | 10,989; 4,541; 3,586 | 35.4; 16.2; 24.5 | 1,081; 1,020; 1,048 | Not counted; 204; 205 |
| After | 32,730; 37,371; 31,203; 38,083 | 13; 22; 39; 44 | 216; 210; 221; 207 | 2.1; 3.2; 2.5; 3.7 | 1,012; 1,139; 1,172; 1,233 | 277; 286; 262; 275 |

**The target of no write over 1 s is missed.** All but four of the 118 were in the first 10 s of the fault. The price is a third more replacements.
An earlier build that ran beside a drill which saturated the machine had 689 such writes, of up to 8.8 s. Its common delay was 0.2 to 0.7 s, which then also applied four times to hosts that report themselves as slow.

On 400 hosts, `ferrowood` then had no slow write in any agent's log from the notices to its end. Its clients still saw 36,201 writes of over 1 s, of up to 302 s. All but 16 came from the clients of one machine, which lost 57% of its
CPU time and dropped packets. **Those stalls are on the clients' path, and not in the disk.** The other 16 took up to 2.3 s, and were not traced.

## What failed

- **Four times the common delay alone** passed the test of a congested network. In the congested warm-up of that run it removed 5,530 members on 151 hosts, against 2,038 on 61 in an earlier run with other machines,
  and 72 hosts became `host_slow` against 40. The median common delay at the logged removals was 270 ms, so the ratio of 20 came back above 160 ms. Its gain was not measured.
- **Replacing the replica at the second removal** was built first. The logs of 400 hosts then showed 850 removals and 20 hosts that became `host_slow` in one minute, but only 27 replacements.
  Most stalls end within 10 s, and a return costs two commits, whereas a replacement copies the disk and changes three groups.
- **The successors went to the wrong zone.** The leader took a reported member for a sign that the writer could not reach its zone. It now does so only if neither the host's own state nor the log explains the report.
- I expected the commit limit to be a cause. It was that of 3 of those 997 requests.

## What remains

- Two members that become slow together delay writes for the first 4 to 7 s, until one of their hosts reports itself. One fast member does not show that the writer's own link is healthy.
  With journal syncs of 1.5 s on both, an independent test of the disks (a model) measured one write per second for 16 to 32 s in four runs, against 8 to 24 s in three of 6e53f849. That was before the change below, and was not repeated.
- A host with a slow link or slow storage keeps leading its groups. While one link was cut to a tenth, five disks with two members waited 5 to 18 s for a commit limit. That their leaders were on that host is a guess.
- Writes wait while many round trips are long, and yield to the first and second copies of other disks. In `zone-reclaim` on 400 hosts, the common delay was 0.3 to 0.9 s during the wave,
  and staying hosts logged 2,988 slow requests: 76% for a member, 15% for a link and 8% for a Raft commit. The longest took 15.6 s.

**Tests.** `TestSlowMemberThatTheLogNeedsGetsASuccessor`, `TestSlowMembersOfOneDiskExtendNoTimeoutOfAnother`, `TestMemberOnASlowHostReturnsOnlyTwice`, `TestReadLeavesAMemberThatTheLogHasRemoved` and `TestSlowWriteIsLoggedWithItsCause` fail without their changes.
No test isolates the rarer reads.

## The median of two hosts

An independent test of the disks (a model) found that with three hosts, one delay of 0.46 s on one replica let a later stall of another block the writes for 2.9 s instead of 0.7. The upper median of two hosts is their maximum.
The timeout now follows the lower one. `TestOneLateHostOfTwoDoesNotRaiseTheMedian` and the script `earlier-lag-delays-bypass` show it.
