# The collapse of `slow-wave` at its full size

## Problem

`slow-wave` has 120 hosts and 1,800 VMs on one machine of 32 cores. Twelve hosts become slow at time 0, and twelve get a notice of 120 s at 31 s. It should end with every VM live and a verdict.
**Its first run, at 29be6bb0, collapsed and had no verdict.** Builds and simulations of low priority used the idle CPU time beside it.

| Time | Agents' cores | Control traffic, MiB per 10 s | What happened |
|---|---|---|---|
| Warm-up | 8 | 49 | The whole drill took 13 cores. |
| 0 to 30 s | 10 to 15 | 76 to 89 | All twelve slow hosts were reported. 40 of 40 creations succeeded. |
| 31 to 60 s | 16 to 19 | 85 to 125 | 157 of 181 VMs moved live. |
| 61 to 70 s | Starved | 133 | About 28 disk replicas were added per second. The drill's own samples came 16 s apart. |
| From 70 s | Starved | 150 to over 1,000 | 37 hosts reported that they reach no gateway. Migrations stopped, and the API stopped answering. |

The hosts under notice were killed at their deadline, some with their VMs. The fleet had not recovered 5 minutes later, although the faults had ended. Its memory grew by about 8 GB a minute, and the run was ended when the machine had 6 GB left.

## What is known

- **The trigger is probably the replacement of the revoked hosts' replicas.** Those yield to the migrations for a part of the notice, and the additions began 30 s after it.
- **The additions spread to healthy disks.** The revoked and the slow hosts had at most 1,100 replicas, but 1,475 disks got a new one. A host may replace two lagging replicas per second, which is 200 per second for CPUs that all hosts share.
- **Failed additions cost their targets.** 6,873 replicas were created and then removed without a write, against 520 removals of a surplus copy. A preparation that times out still ends on its host, and the leader tries another host within a second.
  Standby copies were then dropped 3,350 times for lack of disk space, which such replicas reserve.
- The members of disk logs changed 15,857 times.

The shared CPUs matter: a host of a real fleet does not slow down because another retries. But hosts that share a machine do, and the fleet should recover when the faults end.

## The relay of host events

A third of the scenario, with 40 hosts, was confined to four busy CPUs at its notices, and stalled as well. Three agents then dumped their goroutines. On two of them, 244 and 693 calls of `host.relay-events`
waited to write the state file. At least one of the two had the scenario's slow storage.

An event that the catalog has not stored after 250 ms goes to two other agents. Each failed call made the next relay call four more, up to 32, and a late answer counted as a failure.
Every shard with a pending event ran its own relay of the whole outbox. By arithmetic that is up to 680 calls per second from one host. Each call queued a write with two syncs that its cancellation did not end,
and each receiver then proposed the events too. The collapse above had hundreds of such events, because every change of a host's health is one.

| Change | Effect, by arithmetic |
|---|---|
| One relay at a time | Up to 16 times fewer calls |
| Calls beyond two hosts have a budget of one per second, with a burst of 64 | At most 5 calls per second after the burst. Beside crashed hosts that gossip still lists, the first three relays reach 2, 8 and 32 hosts as before. |
| Waiting callers share the next write, and a cancelled call stops waiting | No backlog of writes or goroutines |

**`slow-wave` has not run with this fix,** so it is not known whether the fleet now recovers.

## Not decided

A second change made the leader of a disk stop replacing lagging replicas while most round trips are long, and back off after a failed addition of a third copy. Its only drill ran beside other work that exhausted the
machine's memory, and did not finish its setup. It was reverted unmeasured: see the commit "diskleader: postpone third copies while most round trips are long".

The cause was later found in a smaller cluster: see [the limit on unfinished work](work-limit.md).
