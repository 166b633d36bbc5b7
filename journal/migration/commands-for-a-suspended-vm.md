# Commands and timers ignored a suspension

**Found by** independent tests of the moves and of the manual (models).

| How it showed | Cause | Fix |
|---|---|---|
| A draining VM with a client was killed at the deadline, and `evac vm drain` of a suspended VM discarded its memory at once | A drain required a booted guest | A drain and a suspension can overlap. The group's leader ends the drain at its timeout. Such a VM suspends no other |
| `evac vm restart` discarded the memory, and left the VM without a host | The restart reserved memory only for a booted guest | It reserves for a suspended one too, and is refused without |
| A guest obeyed `restart_expected`, was suspended in its shutdown, and stayed stopped after it | The time in which a power-off restarts the VM ran out meanwhile | The resumption moves it, and that of a canceled stop, by the suspension's length |
| `evac host revoke` would report lost memory if a loading host failed (from reading) | Any eviction but a failed start counted | Only the causes that end a saved state count until the resumption |

Logs of version 4 are replayed with the former rules, so the commands have a flag. The manual has the table of all commands and timers.

**Tests.** `TestCommandsForASuspendedVM`, `TestTimersOfASuspendedVM`, `TestDrainOfASuspendedVMEndsAfterItsResumptionOrAtItsTimeout`, `TestSuspendedVMResumesOrRestarts`, and the scripts
`draining-vm-not-suspended` and `warned-guest-stays-stopped`.
