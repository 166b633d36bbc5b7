# Guests that outlive their agent

## Problem

Guests had `Pdeathsig`, and the agent held their memfds and sockets, so one panic cost every VM on the host its memory.

## Who holds the descriptors

| Option | Verdict |
|---|---|
| Take them back from the guest with `pidfd_getfd` | An untrusted guest would hold the agent's ends and the missing set, and nothing would end it. |
| systemd's descriptor store | Does nothing for other service managers and drills, and has no timeout. |
| One parent process per guest that also relays its I/O | A hop on the packet path, and 6,000 more processes. |
| One parent of all guests | Its crash is the old problem again. |
| **One descriptor store per host that is nobody's parent** | Chosen. Either it or the agent may end alone, and its protocol has four messages, so it can outlive an upgrade. |

Without a parent, something else must end a guest that nobody holds. Both ends of one pipe are set to `O_ASYNC` with `F_SETSIG` of SIGKILL
and the guest as owner. The agent and the keeper hold both ends, so the kernel kills the guest when the second of them exits, even if
it is stopped or hostile. The kernel checks the requester's user against the receiver's, so an agent that is not root makes the request
on a thread whose real user is the guest's.

An exiting process closes its listeners and locks only after it has freed its memfds, at 0.3 s per GiB. The keeper therefore holds
standby copies too, and frees them in the background for the next agent.

## Ownership

A new Raft command that changes the owner's incarnation would need a cluster version, and would have to rewrite `Migration.Target` and
`PageSource` as well. The new agent instead continues as the same `Owner`; only its heartbeats carry a new incarnation. To everybody else
that is a freeze, which the fences handle already. One keeper serves one agent at a time, so two processes never share the value.

Recording each lifecycle step for the successor would put a write into the pause. No step is recorded. The new agent reads the record,
aborts an open migration, and the exclusive compare-and-swap tells it which of four roles the guest has. A guest is connected only after
that, so a parked source whose target has committed never runs.

## Post-copy

| Option for the target's missing set | Verdict |
|---|---|
| Every page that the guest's page table does not map | Wrong after swapping: a written page looks like one that was never mapped, and would be replaced by its old content. |
| Every hole in the memfd | Wrong: stale pages of earlier rounds have storage. |
| **The bitmap itself, in a shared memfd** | Chosen. A bit is cleared after the store and before the mapping, so every prefix of that order is valid. The pause copies 32 KiB per GiB once. |

The registration for faults belongs to the guest's address space, so it is left alone. One `UFFDIO_WAKE` repeats the faults that the dead
agent had read. The source needs no state but its parked memory: a resumed sender asks for the missing set, as after a link break. A live
source whose receiver was replaced also switches to a resumed sender, so one path covers all three cases.

The written bits that the last scan consumed are lost, so every stored page counts as dirty and standby copies start again. Keeping them would
need every tracker's bitmap and the files' keys in shared memory. That was not built; a wave in the first minutes after a restart moves whole guests.

## Devices

A byte stream whose reader died within a frame cannot continue. The process guest gets a new socket and issues its requests again, as after a
migration. QEMU's NBD client reconnects and repeats its requests by itself, to a listener that the keeper holds. QMP is kept, and skipped
to the reply with a random ID, so that a `SHUTDOWN` event from the gap still arrives. The new disk attachment fences the old one.

A throttled QEMU is stopped by SIGSTOP, and the kernel sends SIGHUP to a stopped process group whose parent in the same session ends. QEMU now has its own session.

## Failures and wrong guesses

- Adoption removed the eviction at each restart, which had also been the way out of a crash loop. The guest's shared words now count adoptions.
- The first scenario killed an agent for good while the deadline of one of its VMs' former hosts was still open, which the live fraction rightly counted.
  It also had the default pause limit of 200 ms, although a pause contained the 1 s without an agent. All promises held in that run. The kill now comes first.
- The start was expected to be independent of the host's size. A holder of one 8 GiB standby copy took 1.4 s against 0.2 s. Stack samples showed the
  `unlink` of its file. Old files are now unlinked while open, and closed in the background. The first version of that changed `standby.Start` and gained
  nothing (1.8 and 1.5 s), because `datadir.Open` removes them earlier. The second took 0.8 s in its one run. Larger copies were not measured; their discards
  compete with the syncs of the start.
- A seed that is down costs the start another second, the timeout of the identity claim. That leaves about 2 s for the exit and the restart.
  A later measurement, on a machine with a load average of 100 on 32 cores, counted from the kill to the adoption with the unit's delay of 0.5 s: 0.8 and 0.9 s; 1.0 and 1.1 s with three of five
  seeds silent; 1.6 s twice with 16 GiB of standby files as well. In a test with faults, at load averages of 100 to 235, agents [needed up to 5.5 s](../hosts/slow-agent-start.md), and their VMs restarted.
- Two of 6,647 random seeds (7007529, 7007597) restarted a VM after a short kill of all agents. The adopted instance ended with "the instance never
  became the owner", which suggested a race with a cutover. That was wrong: the VMs' migrations had ended 17 and 33 s earlier. Both records had an eviction
  with the cause `guest_exit` at the time of the kill, and the simulation had caused it. It ended the killed agent's guest objects first and copied the
  host's files afterwards. In between, the agent's goroutines saw the guest end and proposed `Release`. The owner led the VM's group, so the entry
  reached its log without the network, and committed after the restart. The adoption then rightly refused the ended epoch. A process runs nothing after
  SIGKILL, so the agent is unchanged. The simulation now copies the files before the process can observe its end, after a power loss too, and under the
  oracle's mutex, so that no write is acknowledged after the copy. `TestKilledAgentCannotReleaseEpochOfItsOrphan` failed in 9 of 20 runs before
  (the proposal races with the shutdown of the node), and in none of 40 after.

## Results

| Check | Result |
|---|---|
| A kill before every step of each swept operation, in the simulation | 19 of 19 sweeps passed, without a restart that the oracle forbids |
| Random simulation | 682 seeds with 360 episodes of agent kills passed |
| The same post-copy test without the shared missing set | Fails: the guest reads zeros |
| `agent-restarts`, seeds 1 to 4 | Passed; seed 1 on a busy 32-core machine |
