# An adoption that applied the rules of placement

**Found by** an independent test of the moves (a model). After a drain, one host ran two members of an anti-affinity group. The documented
upgrade of its agent killed one of them, 6 of 6 times, and the event blamed the guest with `guest_exit`.

## Cause

The new agent entered each guest in its ledger through the admission check for new VMs. That refuses a second member of a group. It even used
the group from when the guest had started. A refused guest was discarded, and the repair of the record knew only that no guest existed.

## Fix

`Ledger.AcquireExisting` checks the memory and nothing else. The report suggested setting `AllowsColocation`; that would have left every
other present or future rule of placement able to kill a guest. The memory check stays, because an operator who lowers `--memory` means it.
The supervisor remembers why it discarded an orphan, and reports `agent_restart` with that reason. No cost.

**Tests.** `TestAgentAdoptsTwoMembersOfOneAntiAffinityGroup`, `TestGuestThatNoLongerFitsItsHostRestartsWithTheTrueCause`.
