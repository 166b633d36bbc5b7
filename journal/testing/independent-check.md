# The independent check

## Problem

The drill was written with the product, so both can share a blind spot. `test/promises` was written from the
requirements and `docs/` alone. The model that wrote it read neither the product nor, until it was finished, the drill's checker.

## Design

- Faults come from outside and are only *marked* in the history, so the same program serves any testbed.
- Each disk block has one sequential writer. Linearizability is then a set of candidate values, not a search.
- A restart is judged by itself (was its host marked? is there an event?), and a broken connection only by whether
  its boot ended. Judging breaks by time fails, because TCP backoff reports a reset up to a minute late.
- One recorder per gateway. With one, a partitioned old owner has no client and fencing is never tested.

## Runs

"Namespaces" is 11 nodes on one 32-core machine at a load average of 70 to 330, where a power loss is only a SIGKILL
and clocks are not changed. No run found a lost write, a second instance, a corrupt stream or overcommitment.

| Run | Commit | Where | Faults | Result |
|---|---|---|---|---|
| 1, 2 | e6a3118, 29e8bd7 | `evac dev` | Revocation, creates past capacity; in run 2 also a freeze and a crash | **Failed.** `api.md` allowed 4 TiB of memory and the API 1 TiB (page fixed). `evac vm disk` was documented before it was committed. |
| 3 | de5dd34 | Namespaces | | **Did not start.** The Go client rejects the port-less `EVAC_SERVER` of `deployment.md` (page fixed). |
| 4 | de5dd34 | Namespaces | Most of the full schedule; 65 restarts | **Failed.** Pause p99 299 ms of 128; the 4 TiB limit; one VM without a write (A). |
| 5 | 77dcfa4 | Namespaces | 8 faults amid 685 migrations; 34 restarts | Passed. Pause p99 90 ms of 80. |
| 6 | 842af17 | Namespaces | Rollback, two zones revoked at once, a crash or a total crash during a notice, a frozen gateway; 34 restarts | Passed. Pause p99 179 ms of 50. |
| 7 | 4e3f006 | `evac dev` | As run 2 | Passed. |
| 8 | 9f0043a | 11 machines | As run 5, with 468 migrations; 36 restarts | **Failed.** 62 connections were reset (B). Pause p99 186 ms of 44. |
| 9 | ad3fdba | 11 machines | Full schedule; 71 restarts | **Failed.** Outage after the total power loss (C), so events and final reads are incomplete, and only recorder 0 was judged. Pause p99 356 ms of 181 (D). One partition hit an empty host (E). |
| 10 | 678bda3 | 11 machines | Full schedule; 212 migrations, 75 restarts | **Failed.** Pause p99 238 ms of 153, again only in manual moves of three VMs at once (D). Two VMs and 13 catalog shards waited for the withheld host, and recovered with it (C). All else held. |
| 11 | e307094 | Namespaces, at low priority under a load average of 60 to 130 | Full schedule; 194 migrations, 65 restarts | **Failed.** Pause p99 2.2 s of 116 (F). Two restarts were judged unexplained (G). |
| 12 | fd4106a | 11 machines | A rehearsal: 2 revocations, gateway freezes and restarts, a partition, 2 power losses; 98 migrations, 26 restarts | Passed. Pause p99 129 ms of 34. |
| 13 | 01b2ab7 | 11 machines | Full schedule; 160 migrations, 67 restarts | Passed. Pause p99 179 ms of 98. Three VMs and 8 catalog shards waited for the withheld host (C). |
| 14 | 80b5179 | 11 machines | Full schedule, and faults around the failure timeout; 184 migrations, 75 restarts | **Failed.** Pause p99 204 ms of 116 (H). Nine VMs and 10 catalog shards waited for the withheld host (C). All else held. |
| 15 | 90c95fb | 11 machines | As run 14, but operated by the model that wrote the product; 190 migrations, 82 restarts | Passed. Pause p99 107 ms of 119. |
| 16 | 2f7e35e | 11 machines of half the size | A shorter schedule with 9 VMs; 134 migrations, 34 restarts | Passed. Pause p99 196 ms of 123 (I). |
| 17 | 6fcf4f1 | 11 machines | The schedule of the page, with used disks; 43 restarts | Passed. Pause p99 191 ms of 171. Its logs exposed a path to old data (J). |
| 18 | ba2d18a | 11 machines | A harsher schedule (K); 50 restarts | **Failed.** One VM waited 44 s for a withheld host (L). Pause p99 153 ms of 60. All else held. |
| 19 | 06b6761 and the change of 0fd4218 | 11 machines | The fault of L five times; 44 restarts | **Failed.** Two VMs waited for the withheld host (L). The recorders were killed while they waited for the second, so the history lacks the events and 11 final reads. None of 242,420 reads was wrong. |
| 20 | b9b51c9 and the change of 7cc9813 | 11 machines | As run 17, with canceled migrations and the fault of L; 180 migrations, 39 restarts | Passed. Pause p99 128 ms of 150. Two disks were in the state of L. One pass does not show that run 19 cannot recur. |
| 21 | 1856e21 | 12 machines, with an object store | The schedule of the page, but without growth, one snapshot and the cut from the gateways, whose commands failed; 41 restarts | **Failed** on the object store's outage (M). The checker found no violation. Pause p99 199 ms of 122, at most 257 ms (N). |
| 22 | c48d16f and the change of c62baa5 | 12 machines | 4 minutes: the fault of M, 20 SIGKILLs of agents, two of them at a held cutover, a cut from the gateways, and a power loss of all hosts during rebuilds and snapshots; 9 restarts | Passed. Pause at most 196 ms of 8. |
| 23 | de422fa | 12 machines | The schedule of the page; 168 migrations, 39 restarts | **Failed.** Pause p99 244 ms of 129 (N). All else held. One machine was lost (O). The run was not repeated. |

Runs 11 to 13 used the same clients and checker. Another model, which wrote a few small fixes of the product before
them ([review.md](review.md)), rebuilt the schedule from the page and added the gateway freezes and the power loss
during a notice. So 238 and 179 ms are one run each of similar schedules, and no measurement of a gain. In run 13 an agent
took 2 to 67 s to exit after SIGTERM.

Run 14 is the first with the [suspension of addresses](../hosts/failover-time.md). A third model, which wrote none of the product,
reused the scripts of run 13 and added faults that end while an address may be suspended. Four freezes of 2 s, one of 3 s
and a partition of 2.5 s restarted nothing. A freeze of 4.2 s restarted 2 VMs of its host, and a partition of 5 s
restarted 4. No instance answered after its successor. The slowest restart after a host failure fell from 8.6 to 5.4 s.

Run 15 had the machines and the schedule of run 14, and unchanged clients and checker. The model that wrote the product operated it,
so it is not independent. It had no violation in 473,396 writes and 1,438,956 reads. The pause was 45 ms at p50, 107 ms at
p99 and at most 135 ms, and no migration used post-copy. Each restart had its event, and the slowest took 5.5 s.

Run 16 was operated by a model that wrote none of the product and did not read it. It rebuilt the schedule from the page,
and left the clients and the checker unchanged. The budget allowed one attempt, which used 2.5 core-hours, so agents had one
vCPU instead of two and the load was halved beforehand. The withheld host and the short partitions were left out, and the
creates past capacity came first. Random migrations between the faults raised the sample above 100. The scripts had one
rehearsal in namespaces, with an earlier build and a light load, which passed.

Runs 17 to 20 check version 2. The model that operated them had written none of the product, but it read the disk code and wrote
the fixes of J and L; other models reviewed those. It added 257 MiB of ranges to each disk, which the client overwrites and hashes itself, and
page writes of 64 to 512 bytes. The checker got one fault kind, `degraded`, which permits no restart. Its limits are unchanged.

**A. The client's fault.** After a reconnect each writer read all its 256 blocks before it wrote. That took 20 s on the
overloaded machine, and no write was attempted. A writer now reads each block just before it overwrites it, and sweeps
the others. The limits are unchanged.

**B. The testbed's fault.** Both gateway machines chose the same source address for their clients, and 52 of the resets
came within 0.3 s of a migration, after which replies can use the other gateway, whose kernel then resets them. With
distinct addresses no connection was reset in later runs. `deployment.md` now states the requirement.

**C. Found by accident.** The rollback step restored a data directory without fsync, and the power loss 76 s later
emptied a file, so that host could not start. With 8 of 9 hosts back, 13 of 16 catalog shards and one VM stayed down,
although `guarantees.md` asked only for a majority: a restarted voter waits for the others to rule out a rollback. The
page now states this limit; the code is unchanged. Run 10 syncs the copy and withholds the host on purpose; it also
moves the creates past capacity before that outage.

**D. Post-copy.** All four windows with a pause over 200 ms moved three VMs to one host at once, shortly after a
failure, and 15 of their 18 migrations switched to post-copy. The sources measured at most 124 ms. The check also counts
the gaps in the five replies after the cutover, so page faults are the likely difference. That was not confirmed.

**E. A deadline follows the wall clock across a restart,** it seems. A host got a notice while its clock was 120 s
ahead, was set back and restarted, and then accepted no VM two minutes later. Run 10 withdraws the notice first.

**F. Starved processes.** Migrations that take 1.5 s on separate machines took over 4.5 s, and the sources themselves
measured pauses of up to 0.5 s in the one window that was examined. That commit's gateway also held delayed packets for
a confirmation, which [collapses](../packets/route-leases.md) without processor time. The shares of the two causes were not measured.

**G. The checker's blind spot.** Those slow migrations committed to the target just before it was killed, and no client
had seen a reply from there, so the checker took the source for the VM's host. The agents' logs show the target as the
evicted owner in both cases, where a restart is permitted. The checker is unchanged: it errs toward a violation, and
should not take the owner from the product's own events.

**H. Post-copy again.** Three gaps exceeded 200 ms: 277 and 203 ms when a zone was revoked, and 204 ms when a draining
host sent six VMs at once. All three migrations switched to post-copy, and their sources measured 211, 97 and 105 ms.
Each time the longest gap was the one across the cutover, not one of the five after it, so the checker's window does not
explain them, as D supposed. The remaining 66 to 106 ms were spent outside the source's pause; page faults before the
first reply and waiting for the two vCPUs are the suspects, and neither was measured. With 179 ms in run 13, the p99 on
these machines is at the limit. The run was not repeated.

**I. A narrow pass on one vCPU.** The longest measured gaps were 214, 196, 187 and 182 ms, each across the cutover of a
requested move; their sources measured 117, 102, 107 and 125 ms. Only the first used post-copy, so post-copy alone does not
explain the 57 to 97 ms outside the source's pause. Waiting for the CPU is the suspect: the agents' CPU pressure was 34 to
43% over the run, but it was not measured at those cutovers. A second gap over 200 ms would have failed the run. During
notices and shutdowns the longest was 131 ms. Machines, load and commit all differ from run 15, so 107 and 196 ms are no
measurement of a regression.

**J. A controller with an outdated record.** After a power loss of all hosts, two controllers logged that they discarded a replica
whose removal had been committed before it. The first guess was a lost Raft commit. But a controller reads its local record,
also on a new leader that has not applied its log again. Its commands are compare-and-swaps; its verifications were not. A unit test
gave a controller such a record: it took a removed replica for the witness of a rolled-back one, and a read returned old data.
Since 87c3f2e a verification carries the record's version. No run had the rollback that this needs. That the two records were outdated is inferred from the code.

**K. The harsher schedule** had 16 MiB/s of page writes per VM, and 10 migrations used post-copy.

| Fault | Result |
|---|---|
| 46 canceled migrations, mostly to the standby holder, each repeated | No wrong page |
| Power loss of the source, and of the target, of a migration with the `cutover` failpoint | A restart, and an abort |
| Four power losses of all hosts within 25 s, the first during the rebuilds of three revoked holders | No loss |
| Snapshots of `disks` on all nine hosts, then the current ones | All 27 old replicas were refused, and the VMs were `pending` until the current ones returned |
| A zone's file systems full, then the others, then a power loss of all | Live migrations; the VMs restarted before the filler was removed |
| Two zones revoked with 30 s, returning empty | Released after 16 s |
| 2% loss, 2% duplicates and 5% reordering; one disk at 30 IOPS | No restart; gaps up to 434 ms |

**L. A revocation, a power loss and a lost host.** A revoked holder leaves as soon as a rebuild has begun. If all hosts then lose
power and another holder stays away, one complete replica remains, and nothing rules out its rollback. The rebuilding replica
could, but only memory recorded that it was new. `disks.md` stated that limit, and the VM was `pending` with the reason; the table of guarantees promised a restart.

| Change | Evidence |
|---|---|
| `State.IsFirstCopy` stores that the replica is new. If it was rolled back itself, the complete one was not. It may also supply the batches in flight. | 1,228 seeds of the disk simulation and 95 of the cluster simulation passed. In run 19 such disks recovered, except two. |
| No rebuild moves while no replica is trusted. | In run 19 a move removed the confirming replica before the VM's takeover began. |
| A repeated preparation keeps the flag while the replica has no batch. | **A guess** for the other VM of run 19, whose replica was added late, as after a change of the leader. Its state was not captured. |

One test expected no attachment after a rollback of exactly the last batch. The new replica now supplies that batch, so the test requires
the new value, and keeps its assertion for two lost writes. The model has no takeover from a rebuilding replica. A VM still waits if the
rebuild is a resync, or has stored no batch.

Runs 21 to 23 were operated by a model that had written none of the product. It read the checkpoint code after run 21, and wrote the fix of M, which
no other model has reviewed. The checker got the snapshot rule and four fault kinds, of which none permits a restart; its limits are unchanged. A snapshot
is judged like one read of all blocks: no acknowledged write that it lacks may have ended before a write that it holds, or its own request, began.

**M. A silent object store.** `disks.md` promised `checkpoints_failing` after 10 s, and copies between replicas after 5 s. With the store's process
stopped, `evac status` had no problem after 13 s. Three holders then got a notice of 40 s, and none was released; 13 new replicas were still backed
2 s before the deadline. Nothing was lost, but some disks then depended on the store's return. The checker judges neither status nor
releases, so the states that the schedule logged showed it. A request made three attempts of 10 s each, and only an ended task counted as a failure: 30 s, or 60 s while a
staying host had a full replica. The tests had a store that refuses, which fails at once, and waited without a limit for one that hangs.

| Change in c62baa5 | Why not more |
|---|---|
| A fill ends at its first stall. | An upload or a restore has no other source, and loses minutes of work with one request, so it keeps its attempts. |
| A stall dates the outage back to its beginning, and a running task reports the store's failures. | A shorter `stallTimeout` would end requests on a slow but working path. |

In run 22 the problem appeared within 14 s, and the holders of three disks were released within a notice of 45 s; in run 23 the fault of run 21 left
no backed replica. A notice under about 10 s plus the time of a copy still ends with a disk that needs the store.

**N. Pauses beside rebuilds, not fixed.** Run 20 had a p99 of 128 ms on machines of this size, without an object store and with a different commit and schedule.

| Run | Gap | At the source | Circumstances |
|---|---|---|---|
| 21 | 257 ms | 236 ms | Backed replicas fetched at full rate. |
| 23 | 218 ms | 183 ms | 2 s after a notice, just after three rebuilds |
| 23 | 244 ms | 228 ms | 4 s after a SIGTERM; the source had just rebuilt four replicas. |
| 23 | 260 ms | 178 ms | 2 s later, to the same target |

Most of each gap is inside the source's pause, and run 23 had no post-copy. Gaps of 160 to 370 ms also occurred without a migration or a fault of the VM's host. Processor time is the suspect,
because a fetch decrypts, decompresses and writes at the link's rate: after the second revocation of run 23, the five busiest agents used 83 to 97% of their two vCPUs.
Raft syncs behind those writes are the other. Neither was measured at a cutover.

**O. A lost machine.** The provider reported one agent's machine as lost, within 11 s after that host's release, and its logs went with it. That can mean a reclaim or a
shortage of memory. The other running agents had peaks under 0.9 GiB of 8, but the two that had the same notice were not measured before their power loss.

**Snapshots can be slow.** In run 23 they took 0.7 to 13 s, but one took 53 s and another had not ended after 22 s. Both began under the fetch limit of 40 Mbit/s, the second on
revoked holders. That the limit holds up an upload's reads is a guess.

## Deployment page

Followed with the Debian package and without systemd. `evac doctor --role gateway` failed where the page ran it,
before forwarding was enabled. Without systemd the page named no user and no limits, and the package's sysctls were
not applied. With the port and the source address above, these are fixed.

## Review of test changes

A model reviewed each change.

| Change | Finding | Outcome |
|---|---|---|
| 924e428, token-bucket bound | The allowance called the code under test, so an oversized burst raised its own limit. | A literal since 4a979df. Approved. A sustained excess is caught from 5.2% at 3 MB/s and 1.9% at 12 MB/s (5% before); at 300 kB/s only from up to 46%, but there the old bound failed correct code. |
| 664ce1d, reordered polls | Any fall of a counter by up to half, at any interval, was hidden. | Limited to samples 100 ms apart in 4a979df. Approved. |
| bc61ae6, the capture ignores the tunnel | The predicate is about packets that pass a gateway. Every machine with a gateway captures, and a dropped packet or an epoch without packets still fails the drill. | Approved. |
| 40ae661, one postponed summary in four clusters | **Less strict.** With the postponement disabled it failed 20 of 20 runs, but one that works half of the time would pass 94%. | bef328d restores the original assertions, on a network of constant latency. It had no failure in 2,115 runs, against 1 in 600 without. Approved. |
| 500eb74, the final wait includes the next window probe | The wait keeps its cap of 120 s plus 15 s, and the checker is unchanged. It has no regression test, and the cause that it addresses is inferred. | Approved. |
