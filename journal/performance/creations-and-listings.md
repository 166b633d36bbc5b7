# Creations and listings in a large fleet

## Problem

On 400 hosts, 6,000 creations should take at most 20 s, and `evac status` and `evac vm list` at most 1 s. Two drills with 100 creations in flight took 52 and 55 s.
In the second the rate fell steadily from 300 to 80 a second while the guests and their load accumulated, and 29 creations failed.

## Method

A temporary build of the simulation counted every call, Raft message and sync. The round trip was 2 ms, each host served creations in turn with 32 in flight, and the VMs had address pools.
Each figure is from one run, and includes the boot and 2 s of idle traffic. The times are virtual, so they show serial steps and no shortage of CPU time.

## What a creation costs

| | Before | After |
|---|---|---|
| One creation without storage delay | 54 ms | 44 ms |
| One creation with 10 ms per sync | 161 ms | 131 ms |
| 320 creations on 40 hosts with 10 ms per sync, median | 206 ms | 164 ms |
| Messages and syncs per creation, 1,500 creations on 100 hosts | 1,183 | 847 |
| Control bytes of those | 80 kB | 59 kB |
| Raft syncs per creation in the run on 40 hosts | 27.6 | 21.6 |
| CPU time of the whole simulation per creation, at a load of 60 to 100 | 165 ms | 100 ms |

The floor of this design is four serial syncs: the name, the disk replicas, the groups and the activation. A creation has eight, three of them for the files of a disk replica, and 22 round trips.
With 100 in flight, 20 s allow a mean of 333 ms, so about 35 ms per sync. The 640 cores of the drill would need about 1 s for all creations, so latency binds and CPU time does not.

| Change | Gain, from the counts by message type |
|---|---|
| The first leader is no host of the disk | Three elections instead of six. The reconciler had moved every new leadership at once. |
| A claim in the entry's own shard also stores the address | One serial commit |
| The activation also publishes the record | One serial commit |
| The probe for memory asks the local host first | One round trip and seven calls, mostly on new connections |
| No nudge for an address without an owner | Half the heartbeats that a creation causes: 28 and 16 with three gateways, in runs of different sizes |
| The wait for a minority of voters is as long as the majority took, from 50 to 500 ms | By arithmetic up to 0.9 s beside a voter with slow storage |

## The isolation probe

The simulation calls the server directly, and so hid the largest load on the catalog. Before an API call, an agent checked that it reaches most shards: 16 linearizable reads, cached for 1 s.
A drill polls every agent once a second, as a monitor would. By arithmetic that is 6,400 reads a second at 400 hosts, against 1,200 requests for 300 creations, and each creation could wait for a probe.

An agent that hears 60% of at least 20 peers now skips the probe. One that hears its peers but no shard therefore fails a call instead of refusing it, and the client changes the server for its next call.
Reading one random shard instead would still grow with the fleet.

## Uneven replicas

In the second drill some hosts had 63 to 73 disk replicas, against a mean of 45. The placer compares four hosts, but waited only 40 ms after the first answer. On busy machines a new connection can take longer,
so a host with an open one would win whatever it held. A new disk now waits for a second answer. This cause is inferred, and was not reproduced.

## Listings

| 100 hosts, 1,500 VMs | Before | After |
|---|---|---|
| Control bytes of a repeated status | 305 kB | 169 kB |
| Status just after two hosts have crashed | 1.3 s | 0.36 s |
| Status beside silent hosts | 0.7 s | 0.7 s |

| Option for the catalog | Assessment |
|---|---|
| Counts and problems that each shard maintains | Most problems combine an entry with the hosts that answer now. The rules would exist twice. Not built. |
| A snapshot that is refreshed in the background | It would answer with old data, and cost something while nobody asks. Not built. |
| **The caller sends the hashes of the entries that it has** | Chosen. The read stays linearizable, and an unchanged entry costs 18 bytes and no decoding. |

A survey of leaders waited 1 s for a silent one, and then believed its followers. It now believes them after 150 ms. A status still calls every host, and waits 0.7 s for one that is silent.
It takes longer only while a catalog shard elects a leader, or while a group has none and witnesses are asked. The alternative is to report an outage that is not confirmed.

## Serial steps

[On 400 hosts](where-the-time-goes.md#run-11-the-wave-and-its-limit) the creations then took 22 s, a status up to 1.4 s and a listing 1.1 s in the median. With 100 creations in flight, 22 s is 6,000 times the
mean latency of 350 ms over 100, so the drill measured latency. It now keeps one creation per two hosts in flight. **That is a change of the measurement, not a gain;** the median of `CreateVM` stays comparable.

Counted from the code, a creation had 38 serial round trips. Ten of them were handshakes: three rounds for the disk hosts, one for the voters and one for the owner each met hosts without a connection.

| Option | Assessment |
|---|---|
| **The first samples follow from the VM's ID, and their connections open during the lookup of the name** | Chosen. The ID is random, so the placement keeps its distribution. The disk's samples have the order of the voters, and so usually contain them. |
| Forward the creation to a host of the neighborhood | Also saves the handshakes' CPU time. But a forwarded call can be delayed past a deletion, which needs a second guard. Not built. |
| Draw IDs whose neighborhoods lie near the previous one | An agent that restarts often would fill its own neighborhood. From a random start, 400 agents would load the hosts unevenly by about 13%, by arithmetic. Not built. |
| Claim the address while the disk is created | 15 ms by arithmetic. A refusal for full pools would then create and remove a disk. Not built. |

In a temporary simulation, 120 hosts served 600 creations in turn, 30 at once, with round trips and syncs of 5 ms. The times are virtual. Each build ran twice.

| | Before | After |
|---|---|---|
| Creation, median | 212.5, 212.5 ms | 170, 170 ms |
| Creation, worst | 265, 245 ms | 198, 198 ms |
| Status and listing of an idle fleet (one run) | 20 and 15 ms | 15 and 10 ms |
| Worst status after a crash (one run) | 700 ms | 700 ms |
| Worst listing in a wave or after a crash (one run) | 360 ms | 350 ms |

The simulation has no CPU time and few late hosts, so it shows little of what the listings gain. These changes follow from the code and from a profile of 600 VMs, and only the last was measured alone:

| Change | Gain |
|---|---|
| The agents list their leaderships while the catalog is read | The shorter of the two steps, up to 200 ms |
| The followers of a leader that has missed that list are believed at once | 150 ms whenever one leader is late. A group in an election still takes them. |
| A status takes the stalled disks from the hosts that it calls anyway | Up to 700 ms while VMs start |
| The staying hosts of a VM are not copied | Two thirds of the CPU time after the last answer, which was 18 ms for 600 VMs |
| The API uses the gzip of `klauspost/compress` | 20 to 33 ms instead of 87 to 105 ms for a synthetic listing of 6,000 VMs (three runs), for 8% more bytes |

A scrape of `/metrics` waited for a new snapshot whenever the summary was 2 s old. It now waits 250 ms if the summary is at most three lifetimes old, and exports that age as before.
Refreshing in the background would cost something while nobody scrapes.

## What remains

- An agent that creates VMs connects to about 20 hosts of each neighborhood. Those handshakes no longer delay it, but cost CPU time.
- Each group is created in three round trips, and then holds an election.
- Beside hosts that have just become slow, and that nobody avoids yet, the slowest tenth of the creations took over 2.4 s. None of 320 failed.
