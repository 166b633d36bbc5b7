# 400 hosts with version 2

## Runs

Scale 1/256, seed 1, five voters, machines of 8 shared vCPUs whose traffic passes one single-threaded tunnel each. Clients ran beside the 12 gateways.

| Run | Commit | Machines | Result |
|---|---|---|---|
| A sixth of `ferrowood`: 66 hosts, 990 VMs, 2 gateways | ea82a46 | 18 | **Passed.** 150 migrations, worst host 9.3 s, pause p50 37 ms and p99 63 ms, restart 4.8 s. |
| `ferrowood` | 23dd82c | 104 | **Stopped** after two minutes. All 48 hosts were empty within 18.6 s, and no VM restarted. From 21 s on, up to 195 other hosts counted as degraded, and the fleet made 1,972 live moves instead of about 710. |
| `ferrowood-crash` | 23dd82c | 104 | **Stopped** after 150 s of seeding, which had taken 13 s before. One gateway's machine was slow, and its agents' probes were lost. |
| `ferrowood`, with other machines for five gateways | 29fb87e with the fix below | 104 | **Failed**, see below. |
| `ferrowood-crash` | The same | 104 | **Stopped** after 110 s without converging, with two or three hosts degraded at any time. By their events, all 606 VMs had restarted within 5.7 s. No client history was checked. |

`ferrowood-three-zones` did not run.

## Overloaded gateways evacuated the fleet

Under the steady load each gateway's tunnel used about 60% of a core, and with the drill's probes of 710 VMs it reached 80 to 99%. Its paths to single machines then
stalled for up to 45 s. A host that had lost one gateway asked seven others, most of which reached it, so it concluded that the fault was its own and moved its VMs. Each move
started another probe. The rule that nothing moves while most hosts are degraded held, at half of the fleet.

Now a host that has lost a small part of the gateways waits longer, and at most 1% of the hosts evacuate for that cause at once. In the second run at most 22 were
degraded, and 946 moves had ended at 75 s. The limit is loose, because it reads gossip.

## The failed run

| Measure | Result | Limit |
|---|---|---|
| Worst host; median | 15.8 s; 6.3 s | 30 s |
| Commit p99 | 55 ms | |
| Pause p50, p99 | 121 ms, **9,008 ms** | 100 ms |
| Disk write p50 at the clients | **20 s** | |
| Live fraction | **703 of 709** | All |
| Restart | **32.7 s** | 10 s |

Nine of the twelve gateway machines dropped packets at their interfaces from the first seconds of the wave, two of them for three minutes, and never recovered while the
open-loop load ran. Seven of the nine checks failed. Of 164 violations I saw the first 25; the machines were gone before I had saved the rest:

- Eight VMs had no successful final read, so their disks are unchecked.
- Packets of an old epoch passed a gateway up to 1 s after a reply of the new one. That fits the [limit on delayed packets](../../docs/guarantees.md#migrations), but
  I did not verify that each was sent before its pause.
- The violations of Memory, Restart, No bystanders and Evidence were not read. Requests that timed out would explain them. That is a guess.

The rehearsal had the same load per gateway and passed, so passing at a sixth says little. A wrong assumption was that it would: one slow machine of twelve is likely where
one of two is not, and each gateway has six times as many peers. Version 1 passed with 24 gateways and failed with 12 on the same kind of network, so the new packet path did
not remove this limit. It lies in the packets per second of a gateway's machine. Not tried: 24 gateways with this version, fewer packets per
request between agent and gateway, and a network without a user-space tunnel.

## Repetition on one machine

A model repeated the wave with [permits](delayed-packets.md), a checker that allows no old epoch after a new one, and `ferrowood`'s mix of VMs. The machine was shared, at a load of 40 to 300.
The runs had 2 gateways, revoked two or three hosts and one of their targets, and then crashed one host.

| Run | Result |
|---|---|
| 36 hosts, 540 VMs, scale 1/2048, on 8 shared cores | Did not start. |
| 24 hosts, 360 VMs, 1/1024, on 8 shared cores | Collapsed: hosts missed heartbeats, so nearly every move aborted. The API did not recover within five minutes, and no history was checked. |
| 18 hosts, 240 VMs, 1/1024 with links of 100 Gbit/s, about 10 cores | All nine checks passed. Pause p99 61 ms. All 38 VMs left live; two count against the live fraction, because this shortened run crashed their new host within the notice. |
| The same, with the gateways' links at 3 Mbit/s, 40% of their traffic, for 45 s. One gateway was also stopped for 0.4 of every 0.5 s, for 20 s. | Durability, one sender, connections, memory, capacity and convergence passed. 1,278 packets of old epochs were rejected, and none passed. 46 violations. Pause p99 57 s. |
| That again, with clients on Reno instead of BBR | The same, with 1,131 rejected packets and no bystander. 44 violations. |

| Violation | Count, BBR and Reno | Explanation |
|---|---|---|
| Evidence: no probe has replies on both sides of a cutover | 41, 41 (each list is cut there) | The probes' connections were backing off, so the pause could not be measured. The long pauses are that backoff too. |
| Restart: an old connection neither answered nor ended | 2, 3 | `ss` showed clients at timeouts of 52 s, whose last retransmission fell into the crashed host's outage. The next one, which a reset would answer, probably came after the drill's wait. |
| No bystanders: a connection stopped answering at the end | 2, 0 | They still got replies long after the overload, but slowly. That fits BBR's [late resumption](../hosts/host-health.md), and Reno had none. |
| No bystanders: a reset | 1, 0 | The connection was opened during the overload and never had a reply. The guest gives up a handshake after five timeouts, as Linux does. Its VM did not move. |

None of these is a violation of safety. Of the kinds on 400 hosts, the old epoch did not recur, and the unread Restart, No bystanders and Evidence now have a likely cause. Unchecked disks and
Memory did not recur, because here the overload ended before the final checks. No host evacuated because of the gateways. `ferrowood` itself has not run again, and has not passed.

## A second repetition, with more hosts

The same mix at scale 1/1024, with 2 gateways and links of 100 Gbit/s. Four hosts and one of their targets were revoked, and one host crashed later. The machine's load was 100 to 460.

| Run | Result |
|---|---|
| 30 hosts, 300 VMs, on 10 shared cores | No violation. All 51 VMs left live, and the crash restarted 10 within 6.1 s. The pause p99 of 940 ms missed its limit. |
| 45 hosts, 450 VMs, on those cores | Collapsed while seeding, before any event. No history was checked. |
| 30 hosts again, twice, beside a full test run | Stopped after 90 and 130 s of seeding. |
| 24 hosts, 120 VMs. The gateways' links had 1.5 Mbit/s for 45 s, and one gateway was stopped for 0.7 s of each of 19 s. | All 26 VMs left live, and only the crashed host's 8 restarted. No write was lost, and every disk was checked. 508 packets of old epochs were rejected, and none passed. Pause p99 68 s. 12 violations. |

Eleven of those are cutovers without a probe's replies, as above. The twelfth is an epoch that replied but has no packet in the capture. It lasted 4 s, on the revoked target, and its first reply
reached the client 38 s after the next epoch had begun: the guest had retransmitted it from there. The checker expects that only on a host that is cut from the gateways. It was left that strict.
