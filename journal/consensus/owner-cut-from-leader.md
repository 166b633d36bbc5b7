# One cut link kept a VM down after its host had rebooted

A [relay in the transport](relays.md) has replaced the rules for cut links in this entry.

**Found by** two independent tests of failover (models). The VM stayed `running` and down until the link between its host and its group's leader returned.

**Cause.** Only the owner's answer to a sync proves a restart, and only the leader sent syncs. The other voters heard the host, so they
rightly refused an eviction for silence.

**Fix.** A leader that has lost the owner asks a voter that hears it to send the sync, every 2 s (`reconciler/contacts.go`). That also delivers stops
and other changes. A transfer of the leadership would work too, but would follow every migration across the cut link with three elections.

**Cost.** One call per VM every 2 s while the link is cut. It needs cluster version 3.

**Test.** `TestVMRestartsAfterRebootOfOwnerThatIsCutFromLeader`. It fails without the fix with five voters.
