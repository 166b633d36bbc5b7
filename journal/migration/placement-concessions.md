# Preferences that hold under concurrency

## Problem

Three preferences failed in different ways. Anti-affinity was checked against a snapshot, and the ledger waived it for every
displaced VM, so 3 to 8 of 40 groups shared a host after a wave. Reservations on standby holders were made for all VMs at once, so
six VMs of priority 0 took the room of one of priority 100. And a rebalance recommendation closed the ledger, so VMs stayed down beside
empty hosts.

## Options

| Option | Outcome |
|---|---|
| Only repair violations afterwards | Each costs a second migration. Kept for what a search cannot prevent. |
| Add the preferences to the score as weights | A large enough load difference would outweigh any of them. |
| **An ordered set of concessions, which the request names and the ledger enforces** | Chosen. The same wave now leaves 0 of 40 groups on a shared host. |

A downlink that an urgent disk copy takes first ranked as worse than colocation. Copies of 20 ms then sent whole groups to the one free
host, and 24 VMs needed 29 to 36 moves in the simulation. A busy link now outranks colocation only if waiting would endanger the deadline.

Reserving in order of priority fixes one host at one instant. It does not help a VM whose notice comes later than another host's,
or whose target fails. So a ledger also lets a higher priority take reservations, and a source cancels its own lower migrations. Memory
that another source's migration had acquired was [taken back](priority-across-sources.md) only later.

Reservations outlast a missed deadline, and a search prefers the host that holds the VM's own. Otherwise the restarts would race for
the room regardless of priority.

A host remembers which VMs it could not start, and reports them with its load. Keeping that in the VM's record would have needed a new
replicated field, and would not cover a target that fails before it is the owner.
