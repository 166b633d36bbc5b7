# The independent check of the confirmed handoff

## Problem

A target now [runs the guest before the commit](../migration/confirmed-handoff.md), and half of the verdicts in [verification](../../docs/verification.md) came from older commits.
A model that wrote none of that read the changes, aimed faults at the handoff, reviewed the changed tests, and repeated all verdicts on one commit.

## The bug

On 102 hosts, one listing showed five published VMs without endpoints. The answering host had missed the announcement of their address pools, and refreshes its settings only every 30 s.
The API now reads the pools when a VM's public address is not among the cached ones. A refresh in the background would have been shorter, but would still have given one wrong answer.

## The handoff

Reading followed every path to an abort, a release, an eviction and an adoption. A temporary simulation then held each migration before its pause, and 0 to 20 ms after that gave the source, the target and the
group's leader one fault each: a killed agent, a freeze, a cut link, a notice, a partition, a reboot or a crash. Syncs took 0, 150 or 600 ms, so that most faults preceded the commit.
All 168 schedules of up to 12 migrations passed. Two thirds had only faults that permit no restart.

## Wrong guesses

| Guess | Why it is wrong |
|---|---|
| A guest that has run ahead of a rejected commit returns its memory to the standby copy, with pages that no bitmap lists. The next boot adopts them in place of zeros. | The memory does return, but an adoption asks the kernel for every page that has storage. |
| The new owner inherits outdated sets of current standby pages, and a suspension trusts them. | A suspension and a migration both hash every page. |
| An urgent reservation is admitted, but the one that it displaces has just aged out of that rule, so the host is overcommitted. | `Acquire` checks the capacity again, without preemption. |
| A gateway keeps a route to an uncommitted target after the source's eviction. | Every renewal of the lease after the eviction carries a higher epoch. |

## One command instead of many checks

Earlier checks wrote one recorder per feature, so their verdicts could not be repeated at the end. This one has nine scripted clusters with the same load and the same checks, of two to three minutes each.

- A killed process keeps its unsynced data in the page cache. One cluster therefore gives each host an ext4 volume, and a power-off shuts it down without a flush. A marker file proves each time that unsynced data is lost.
- The synthetic guest opens no connections. Redis's `MIGRATE` in a Linux guest gives a numbered outbound stream. Redis closes that connection after 10 idle seconds, which looked like a fault of the NAT at first.
- A provider must list a reclaimed instance as terminated. One that only omits it gets `host_pool_instance_silent`, because a list may be 5 minutes old.

Three checks were corrected before the final runs, because they reported what the manual allows: a restart when every other host drains, one after a reboot of the host with the saved state, and a slow reply while two of three gateways are down.
The limit of a gateway's failover now applies to the change of the route, and no longer to the client's next reply. The check of the repair now ignores `host_slow`, which may last 5 minutes.

## An overloaded machine

Three runs at 371905a7 shared the machine with other work, at load averages of 400 to 1,160. They had pauses of up to 1.4 s, stalls of 11 s, one restart of a healthy VM and two missed deadlines of 10 s.
No write was lost, and no outdated guest acted. The same three passed while that load was falling to 170.
At fea5d563 and a load of up to 580, four VMs of a full fleet restarted instead of being suspended: their target's agent was killed twice, and a copy of 32 MiB took 15 s.
In another run at 250, in which all nodes shared one scheduling group and every host reported `host_slow`, disks stayed at one usable copy for 120 s after a crash. Its logs were not kept, and it did not recur once each node had a group of its own.

## Changed tests

| Test | Verdict |
|---|---|
| The congestion tests of Raft | Stricter. They have their former packet limit again, and require a leader on all replicas at once. |
| The oracle's holders of a discard | Stricter. An empty copy no longer counts. |
| The tutorial | Stricter. The connection must now last until after the migration; 200 replies could end before it. |
| The exhaustive test of the lifecycle | Stricter, with rules for the confirmation. |
| `handoff.pml` | It has lost the release by an owner without an instance. The code evicts there, which the model allows at any time. |
| The drill's check of host pools | Stricter. Each launched instance now answers only one notice. |
| The known bug `restarted-member-beside-two-lost-ones` | **Reclassified, not fixed.** Its successor expects the wait for an operator, which the guarantees list as a limit. |
| The disk scenarios and simulations, after the compression of writes | **Weaker in load, with the same checks.** Their blocks repeat one value, so writes to other zones now take almost none of a limited link. The independent runs also wrote pseudorandom blocks. |
| `TestSlackAllowsForACordonedStandbyHolder` | The same assertions, but only with suspension off. A unit test covers the forecast of a suspending VM. |
| `TestVMsAvoidTheHostsThatAWaveHasSparedSoFar` | **Narrower.** Every host now watches the zone of the wave, so it no longer shows that a host with few VMs detects one. |
| `make check` | It skips the disk scenarios, which `make test` still runs. |
