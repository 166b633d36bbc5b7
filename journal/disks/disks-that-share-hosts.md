# Disks that share their replica hosts

## Problem

Admission checked each disk alone against one link. Six disks of 40 MiB on the same three hosts (100 Mbit/s, a notice of 5 s) were all accepted, and
`evac status --check` passed beside six idle hosts. A revocation of the three then lost four disks, without a crash. Three other models of the same question
existed: the preference of placement, a host's estimate for its last copies, and the receivers' time in `evac host plan`. Rebalancing had none.

## Design

Package `diskrisk` has one projection. It bounds each copy by its own stream, by its senders' uplinks, and by the links of all hosts that stay. `evac host plan`
applies it to the named hosts and the written bytes. The invariant applies it to the replica hosts of each disk, at full sizes, with one of them crashed.

| User | Condition |
|---|---|
| Admission of a create, a first start, an import or a growth | The time fits the notice |
| `evac status` | The same, over the catalog |
| Placement and rebalancing | It fits twice, or the disk is alone and fits once |

No decision but the status needs the catalog: a replica host knows every disk that shares all three hosts with one of its own. The lowest of the three orders
concurrent admissions, so six concurrent creates admit exactly two. A disk that has never been used counts for placement, but not for admission. Otherwise
stopped, empty VMs would keep each other from starting.

Each disk's leader rebalances alone. It moves its disk only if the disks with lower IDs leave no slack for it, so only the excess moves, and only to hosts that have slack
with all their disks, so a disk moves again only if two leaders have chosen the same hosts at once. That costs one call per disk in 30 s, and none with an object store or an on-demand replica host.

## How many links count

Real agents on one shared machine with a load average of 80 to 100. Six idle hosts joined 1 s before the notice, so nothing had been rebalanced.

| Limit for the sum | Disks | Runs without a loss |
|---|---|---|
| Three links, the physical bound | 4 of 40 MiB | 0 of 3; one or two disks were lost |
| Two links | 2 of 40 MiB | 3 of 3 |
| Two links | 8 of 13 MiB | 8 of 9 |

Two links were chosen. They also follow from the promise, which allows one crash beside the revocations. One link would have refused half of what
the hosts can send even after that crash.

**A wrong assumption.** The projection spreads copies evenly over the receivers, and the system did not. In a run that was traced, the eight first copies went to two of six hosts, and the last
ended 0.2 s before the deadline. Notices arrive one by one, so each leader first sees two hosts that stay, and replaces the third within its zone. A waiting copy
moved only after 3 s. A first copy now moves when its foreseeable wait exceeds an eighth of the time to its deadline. In 9 of 9 runs, at a load average of 35 to 55, the last copy then ended after 3.3 to 4.0 s.

**CPU time is not in the model.** While other programs starved the agents, the earliest copy took 3.8 s instead of 1.2 s, and 12 of 12 such runs lost disks.

## A replica that left too early

For the same reason, a leader that had seen only the first notice removed that replica at once, because two others seemed to stay. The last copy then had two senders,
or one after a crash. A test had been loosened to accept that. A revoked replica now stays for 1.5 s, which exceeds the agents' poll interval, unless three others are complete.
The test counts three recorded replicas again. The cost is a release up to 1.5 s later.

## Cost at 400 hosts and 6,000 disks

`BenchmarkStatusOfLargeFleet`, on one core of a busy machine:

| Computation | 3 zones | 400 zones |
|---|---|---|
| The invariant for all disks | 21 ms | 39 ms |
| Waves in two zones | 31 ms | 800 ms |

## Waves in two zones

After notices in two zones a disk has one lasting copy, and a crash before the second is complete loses it. No admission rule can prevent that at a useful size: one zone
must receive a second copy of every disk. `evac status` counts those disks with the same projection. The count is no problem for `--check`, because nearly every fleet with
large disks and no store has it, and rolling upgrades wait for an empty list of problems.

With a store, the second copy is a backed replica and needs only the latest writes. If no host has space for it, the checkpoint is the second copy: it is then uploaded every second,
ahead of background traffic. A leaving host also uploads if its disk has no destination at all. Writes of the last second can still be lost with the one replica.

## Not covered

The invariant covers the hosts of one disk, not any larger set; `evac host plan` projects those. It assumes that some host has space, which
[displacement](last-copy-without-a-host.md) provides while one copy of every disk fits the fleet.

A spot agent without `--notice-source` has no notice at all. `evac status` lists it unless the flag says `none`. It is no problem for `--check` either: every
cluster that is started by hand, or announces its revocations through the API, would have begun to fail that check.
