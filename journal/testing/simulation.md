# Simulating whole clusters

## Problem

Each protocol package had its own fault tests, but nothing ran them together with the control
plane. The drill does, with real processes, at a few faults per minute and with no way to aim at a
step that lasts a millisecond.

## Design

`internal/testing/simulation` runs `agent.StartNode` under `testing/synctest`. Only guests, the overlay's
packet path and gossip are simulated.

- **Steps, not times.** A sweep over fault times wastes nearly all runs in a failover, which is 7 s
  of waiting around a few milliseconds of commits. A step is a Raft sync, a change of replica files
  or a driver or port call. A handoff has 45 to 65 and a failover 40 to 95. The fault runs on the
  goroutine that is about to take the step, so a crash loses exactly that sync. Messages are not
  steps, but nearly every message that matters leads to one.
- **Online checks, no history search.** A guest has one disk request in flight and epochs fence each
  other, so a block's writes have one valid order. That makes the check constant time, and stricter
  than linearizability: an unacknowledged write of an old epoch may not appear later.
- **Restarts need a reason.** A fault marks the VMs that have a guest on the affected host. A boot of
  any other VM is a violation. This found bug 1, which breaks no safety rule.
- **Convergence is exact.** It compares every replica, instance, port and reserved byte with what the
  records imply. Most bugs below showed as a leak or as no progress.
- **A seed is not a replay.** Identifiers come from `crypto/rand`, and the scheduler orders
  goroutines. A failed test keeps the debug log and the state of all replicas instead. [That changed later](simulation-replay.md).

A random seed (6 hosts, 4 episodes) costs about 3 s of CPU, and one injected step about 0.3 s. The
profile is flat (Raft loop 19%, TLS handshakes 11%, CBOR decoding 10%), so the default run samples
the steps rather than being optimized.

## Bugs found

Bugs 12 and 13 lost a disk. No run served old data, passed a stale epoch, ran a boot twice or
corrupted a page.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A healthy VM restarted just after a partition healed. | Two of its voters had each been isolated, so both had lost the owner. Raft reconnected before the next heartbeat, and they formed the majority that confirms a failure. | The leader evicts only 1.5 s after it first reached a quorum during the owner's silence. After a crash that time overlaps the failure timeout. |
| 2 | A disk stayed at one replica with its writes blocked, after all faults had ended (1 of 200 seeds). | A write's timeout for silent replicas counted from the start of the write. After 10 s of waiting for a second replica, each added one was removed within 3 ms. | Each replica is timed from when it joins the write. |
| 3 | A name stayed taken for ever (7 of 200 seeds). | Cleaning up a failed creation needed a majority of groups that never had one, or an answer from every chosen host. | `multiraft.PurgeGroup` writes tombstones without consensus, after the catalog has committed the abandonment. |
| 4 | Creates that lost a race for disk space, or whose chosen host crashed, timed out with "another creation is in progress". | They waited for their own abandoned entry: proving a group unknown takes 2 s and the cleanup had 1.5 s. | The same purge. |
| 5 | The catalog listed two of three replicas for ever (2 of 200 seeds). | Inferred, not traced: a repeated or late proposal overwrote a newer summary, and the leader never publishes an unchanged one again. | Every 30 s the leader compares its summary with one shard replica, which wakes no group. |
| 6 | With three healthy hosts, a catalog shard kept a dead fourth voter and so tolerated no failure. | Failed voters stayed as long as the others were a majority. | One stays only if it does not raise the quorum. |
| 7 | Catalog recovery failed with "superseded", or took 100 s. | The reconciler chose voters before `ForceRecover` did, and the 16 shards were rebuilt in sequence. | Superseded is success, and shards are rebuilt in parallel (11 s). |
| 8 | A catalog rebuilt from a stale replica would hide newer VMs, list deleted ones, and delete a VM whose activation it had missed (found by reading). | Nothing compared it with the VM groups. | Recovery removes entries of destroyed groups, and leaders restore missing ones. Tombstones tell a lost entry from a removed one. A pending entry with a record is activated, not abandoned. |
| 9 | Recovering a VM did not say that writes may be lost, and trusted an unverified replica without any event if no group was rebuilt (found by reading). | | The `recovered` event carries the warning and precedes that step. |
| 10 | A VM whose three hosts were gone could be neither recovered nor deleted. | Deletion needed the VM group. | It is purged once gossip has lost every voter. The tombstone deletes it again if they return. |
| 11 | A host that was down while a group moved twice, or while a VM was deleted, kept its replicas for ever. | It asked only hosts that no longer existed, or had nobody to ask. | Replicas without a leader ask the catalog every 30 s. |
| 12 | A disk was lost although only one host lost its data (about 1 of 350 seeds). | A replica acknowledged a write and died while the group had no quorum. When the quorum returned, the owner removed the lagging but healthy replica, on the strength of that acknowledgement. | An acknowledgement justifies a removal only while its host answers heartbeats. |
| 13 | A disk was lost in a revocation (1 of 200 seeds). | A revoked leader returned from isolation, still saw both other replicas as failed, and removed them 160 ms before its deadline. | The controller removes a silent replica only beside a trusted one on a stable host. The owner first waits 1 s for heartbeats if no such replica would remain. |
| 14 | A seed ran for minutes. | For a lost disk the leader proposed the same wait reason again and again: each commit triggered the next step. | An unchanged reason is not proposed. The harness now reports livelocks. |
| 15 | A VM that was evicted before its first boot waited although the reserve had room. | It had no restart cause, so it counted as new. | It counts as displaced. |

Bugs 1, 12 and 13 share a cause: **Raft reconnects up to one heartbeat interval before liveness
does**, so a host can commit decisions that rest on its view from inside the partition. Every new
use of a liveness status to remove something needs the same care.

The tests for 1, 2, 12 and 13 were run against the unfixed code and failed there, though not in every
run, because the leaders' positions vary. A planted loss of dirty bits fails the page check.

## Wrong guesses

- The first random test filled every disk slot of the fleet, and reported badly spread disks. No
  move is possible without one free slot, so the test now leaves room in each zone.
- It also reported an eviction by two voters in one partitioned zone. That is a majority which has
  lost the owner, so `Partition` permits the restart of such VMs.

## Limits that remain

- A restarted Raft replica needs reports from all other voters. If one host of a group reboots while
  another is lost for good, the group needs `RecoverGroups` although two of three have their data.
  The random test therefore never combines data loss with crashes in one episode.
- A replica whose host died less than 1.5 s ago still justifies the removal of the others.
- A guest of a VM that was deleted without its group keeps running if its host was unreachable at
  that moment. It has no disk and no route.
- Deleting a VM that has lost a majority, but not all, of its voters needs `RecoverGroups` first.
- A freeze is simulated as isolation: timers keep running. Gossip sees crashes but not partitions.
  Guest input is not simulated, so lossless cutover is left to the gateway's tests and the drill.

## The full sweep

The sweep of every step, fault and party ran once and broke no invariant. One of its cases failed the test's
own precondition: after many faults, the final undisturbed handoff of the pre-copy sweep chose post-copy.
The kind of migration is now checked on the cluster before its first fault.
A review by a model found that weaker than before: later handoffs may be of either kind. It also narrowed two earlier
exemptions. Only the random test lets VMs wait for room, and only a group's latest configuration can excuse a
restart in a partition.

The cause of that post-copy showed later, in 4 of 364 undisturbed handoffs. A simulated guest has 50 to 250 pages to
send, so 8 to 50 rewritten pages, which a delay of 200 ms produces, exceed the limit of 8% on resent pages. The policy
was right and the test too exact. The last handoff of every case must again be of the intended kind; in the
pre-copy sweep it may be repeated three times. Of the handoffs with a fault in that sweep, 14 of 307 became post-copies.

Two more test errors showed in repeated runs. The sweep could start a second 2 s outage before any
heartbeat had followed the first, which is one outage of 4 s; it now waits in between. The test of
a withdrawn notice missed its precondition in 3 of 22 runs on 8 cores, because transfers ended
before the next one was queued.

The test of a lost disk counted the Raft syncs of the catalog's elections, which follow its three reboots, as
work for the waiting VM, and failed about one run in ten. It now lets those end first; the limit is the same.
That change has had no independent review.

## Ten thousand seeds

Each seed of `TestRandomFaultsKeepInvariants` ran in its own process, on machines of 8 cores. 10,000 take 9 core-hours.

| Commit | Seeds | Failed |
|---|---|---|
| fb5c07d | 100000 to 110239 | 100151, 105764, 107007 (bug 16 or 18); 100422 (16); 101637 (17) |
| 0d87a87, before a rebase | 200000 to 209999 | none |
| the same | 7,964 of 210000 to 217999 | 214354 (19) |
| With the fix of bug 19 | 300000 to 309999 | none |
| dc3f15d | 1 to 300, six times each | none |
| 63dd707 | 400000 to 409999 | none |

No failure was a lost write or a stale epoch: each had not converged 2 minutes after its faults. An earlier 300 clean
seeds were too few to show a rate of 1 in 2,000, and 10,000 were too few to show bug 19.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 16 | A disk or address group without its VM group, sometimes with a dead voter. | The creator abandoned a creation while it could reach the catalog but not the chosen hosts. The purge succeeded on the creator alone. The groups elected leaders, and only replicas without a leader asked the catalog. | A replica also asks if its host has no replica of the VM group. A purged replica notifies its members, which a quiesced group would not have noticed for 10 minutes. |
| 17 | A catalog voter had no replica, and the leader reported nothing. | A new host was rolled back to before its first replica and returned within 1.5 s. It had nothing to verify, so it sent nothing. Each leader woke, lost its heartbeats with the old connection, and quiesced on the old match index. | After a liveness change a leader quiesces only when every responsive member has answered. |
| 18 | An acknowledged VM never ran: its groups had no quorum after the loss of **one** host. | A second voter had been cut off during the creation. If the survivor had applied an entry, it no longer sent the snapshot. If it did send it, the receiver could not prove that it had no earlier replica, and waited for the lost host's report. | A candidate sends its applied state. `CreateGroup` first reads every host's boot ID and records it in the configuration, so the late member needs no verification. |
| 19 | Groups lost two voters, although one host failed. | The other had been [rolled back](../consensus/rollback-detection.md#late-detection) 26 s earlier, and learned it only now. | A restarted host asks every agent. |
| 20 | Two concurrent recoveries left two groups (found by reading, then reproduced). | They reached different survivors, and each started the same generation. | A recovery locks the survivors in the order of their IDs before it checks for a quorum. |

The sweep of every step passed again at dc3f15d.

Each has a scripted test that failed before its fix. The five seeds failed 32 of 150 repetitions before the fixes
(101637 in 25 of 30) and none of 150 after. One more change has no test, because no run showed the state: the
reconciler no longer takes the voters of a disk or address group from a local replica that may be unverified.

**Wrong guess.** Four of the five failures printed "a voter has no replica, and the leader reports the group as
settled", and were filed as one defect of quiescence. Only bug 17 is that. The checker inspects voters before it looks
for the VM group, so a leaked group with a dead voter prints the same text. The first run kept no cluster logs;
repeating its seeds found bug 18, which that run may not have hit at all.

**Options for bug 18.** Requiring every host to store the group would still leave a half-created VM whose creator
is the lost host. Comparing the receiver's uptime with the group's age is unsafe if the snapshot is delayed. The boot
IDs cost one round trip without a sync, and a creation now fails over to other hosts if any chosen one is silent.

## Tombstones

A tombstone takes 143 bytes in the store and 249 in memory. No expiry is safe without a bound on downtime. It answers
for its host when a returning member verifies itself, so forgetting it is a rollback, and within one boot it stops a
delayed snapshot from recreating a replica that has voted. Hosts keep them, and the growth is a documented limit.
