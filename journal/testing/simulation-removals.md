# Checking removals and recoveries in the random simulation

## Problem

The [random test](simulation.md) had passed 10,000 seeds while ordinary events destroyed data. It drew none of them: every
fleet had six hosts, notices came to one zone, and no directory, request or recovery went wrong. Its guests also rewrote
all 16 blocks every few seconds, so a lost write was overwritten before anything read it.

## Draws

An episode has one host fault and up to six other actions. Fleets have three to six hosts and groups three or five voters.

| Kind | Draws |
|---|---|
| Storage | Zeroed, shifted, truncated, swapped and stale files, on a running or stopped host; ENOSPC, stalls and slow syncs on many hosts |
| Directories | Empty, absent, swapped and foreign volumes, which must be refused unchanged; old parts; a `disks` alone or of another host |
| Notices | A zone with short notices; most or all hosts with 58 s, late replacements, and a crash or damage |
| Recovery | Half to all hosts crash; `evac recover`; creates; the hosts return |
| Requests | Delayed copies of stop, start, update, replace and delete, at other hosts; concurrent updates; cordons; discards |

The budget is kept by construction, with one exception. In a small fleet the second host of a zone may share a disk or half
a group with the first, so its end waits for that repair. The first loss of an episode never waits: a rule that asked
the agents whether a host may fail would hide every bug that leaves a last copy there.

## The check at a removal

| Option | Verdict |
|---|---|
| Validate the evidence again | It repeats the product's reasoning. |
| Ask the other agents' engines | It misses stopped hosts, and believes what is only in memory. |
| Open a second engine on a crash clone of each host's files, and compare blocks with the guests' model | Chosen. It found bug 21, which no read could show before a restart. |

Each write in the removed replica needs two other copies, or one if a fault has changed some host's files and the scrub
may not have run since. After each episode every block needs three. The simulation scrubs every 20 s, so that damage cannot add up
over episodes. Guests now prefer the first blocks, and read the whole disk at each boot.

A recovery may lose writes only if the running hosts' files hold whole copies and none is current. It may lose events,
updates and that episode's changes of intent, but no acknowledged VM.

## Bugs found

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 21 | A replica would have lost blocks at its next start (6 of the first 174 seeds). | Only a replay read the journal key and the table chunks. The scrub used the copies in memory. | The scrub compares them, stores them again and starts a table commit. |
| 22 | After a recovery the catalog listed a VM without groups (3 of 174). | The rebuild activated every unfinished creation whose voters were down. | It forgets the entry without a tombstone. A VM that exists restores it. |
| 23 | Disk or address groups, or a replica, stayed for ever (3 of 174). | The recovery had lost the entry or the tombstone that would have removed them. | They go if no shard lists the VM and its VM group is destroyed, or is unknown to all voters of a disk that was never attached. |
| 24 | Two VMs ran under one name for up to 6 s (3 of 313). | New agents knew of no earlier recovery, so their generation could be lower than that of the returning hosts. | Gateways relay the newest generation by gossip. |
| 25 | The same, in a scripted test of bug 24. | A returning VM that needed no lease to expire booted before the catalog had heard of it. | Placement fetches fences, and has a catalog that is newer than the VM's address confirm the VM. |
| 26 | One failure lost a new disk (2 of 313). | All other hosts were cordoned, so it got one copy. | Cordoned hosts take a second copy. Refusing the create was rejected, because operators cordon hosts to steer a VM. |
| 27 | One crash during a wave cost a group its quorum (2 of 313). | It had two voters beside running hosts under notice: it was new, or had removed a leaving voter that was cut off for 4 s. | Such hosts join a new group, and a failed one stays until the end of its notice. |
| 28 | Two groups of a VM never promoted a learner (1 of 313). | They had removed a voter that then died. The VM group kept it, and its voters were their target. | A failed voter stays only if all three groups have it. |
| 29 | A deleted VM sent packets after its successor had (1 of 239). | Its name was freed before the lease of its evicted owner had ended. | The deletion waits for the lease. |
| 30 | A shard had two voters and lost one. | Inferred, not traced: after a partition the leader removed a majority that it still saw as failed. | It changes nothing then, and keeps leaving voters whatever the group's size. |
| 31 | An agent accepted another host's `disks`. | It had accepted a copy of that volume, with the same directory ID. | The host ID must match too. |
| 32 | A takeover never ended (4 of 11,100). | Replicas were promoted from a source that was one batch ahead of the head which it had chosen. | It attaches again if every complete replica rejects its first batch. Seed 28221 then passed 12 times. |

`oracle_test.go` plants a fault for each new check. Faults planted in the product failed these numbers of 14 seeds: no check
of the VM ID 4, no block checksum 5, no check of volumes 1, removal without evidence 1.

## The first large batch

With the fixes up to bug 29, 41 of about 11,100 seeds failed, at 3.8 CPU seconds each. About 15 were false reports of the new
checks, which are corrected. [Former copies](../disks/former-copies.md) has the disk failures. [Stale liveness](../hosts/stale-liveness.md) has the others,
and the later batches.

## Repeating a failure

A seed still does not replay: identifiers, map order and `select` are random. A failed test prints each episode's draws, and
`EVAC_SIMULATION_EPISODES=2` with `-count 20` repeats one episode alone. Seeding `crypto/rand` was not tried, because
concurrent goroutines share its stream.

## Not drawn

See [the exemptions](simulation-exemptions.md#remaining).
