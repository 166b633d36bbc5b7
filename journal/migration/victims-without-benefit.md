# VMs were suspended for nothing

**Found by** independent tests of the moves and of random waves (models).

| How it showed | Cause | Fix |
|---|---|---|
| A small VM was suspended every 10 s for one that also needed the memory of a large VM, whose state no host could store | The suspensions began independently, and a victim counted as possible if any other host existed | Every victim has its disk space confirmed before any is paused. An aborted suspension doubles the victim's delay, up to 160 s |
| SIGTERM for one agent, or a VM that had to restart anyway, suspended a VM elsewhere | One flag for the whole host, set by the remaining time alone | The plan decides per VM: only under a notice, and only if it can be suspended or still arrive. The target refuses if its victims need longer than the VM's slack |
| A VM was suspended beside a host that had been emptied for another, which had gone elsewhere | The host kept that memory for 10 s, and nobody remembered asking | The searching host cancels its hold when the VM gets a reservation or a hold elsewhere. A victim's suspension is aborted after 2 s without a demand |

A host that has failed to start a VM suspends no other for it. A victim's suspension now holds a lease too.

**A gap in the suggested fix.** The exit of an agent still suspends its own VM, which as a suspended VM would then have taken the same memory. The saved state records that it is from a drain.

`evac host plan` used to name the VM of the revoked host where a lower priority would yield. It now applies the target's own selection. It assumes that a VM with a standby copy can be suspended, and ignores how long that takes.

**Tests.** `TestNoVictimIsSuspendedUnlessAllHaveAHolder`, `TestOnlyAVMThatKeepsItsMemoryUnderANoticeSuspendsOthers`, `TestMemoryThatWasFreedForAVMIsReleasedWhenItGoesElsewhere`, and the scripts
`bystander-suspended-without-benefit`, `sigterm-suspends-other-vms` and `freed-memory-stays-reserved`.
