# A running VM kept the reason "cannot leave host"

**Found by** an independent test of the clients (a model). A drain on SIGTERM found no room, and the agent was killed and started. The host was `ready`, but the VM
kept the reason for good. A later shortage with the same text would have had no `capacity_needed` event.

## Cause

Only the process that had reported a shortage withdrew it, and an adoption keeps the epoch whose end would clear it.

## Fix

The evacuator of a host that stays withdraws every such reason of its guests. Clearing it in the adoption could overtake the new agent's own report, if the notice still stands.

**Test.** `TestShortageEndsWithTheDrainOfAKilledAgent`.
