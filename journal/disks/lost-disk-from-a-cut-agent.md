# A working disk that one agent reported as lost

**Found by** a developer (a model), in a partition between two zones. An agent that reached no holder and no voter of a VM answered `disk_lost`, while the VM wrote.

**Cause.** It took the silence of the holders towards itself for their end.

**Fix.** Silence is evidence only with a witness, as for [the disk's leader](disk-lost-without-cpu-time.md). For a group with a silent host and no known leader, the agent has two agents of each zone repeat its survey.
If one finds a leader, there is no outage, and `GetVM` reads the group or is `unavailable`. The disk is gone only if a witness has answered, and no holder has answered any.

**A fix failed.** Requiring that gossip has given up on every holder made a real loss appear too late for `TestLossOfAllHoldersIsReported` and for the alert's test.

**Cost.** A new method, and up to 1.5 s more for a call that reports such an outage. The method changes nothing, so it is used at every cluster version; an agent of the previous release is no witness.
The last agent of a cluster reports `vm_unavailable`, and names the silent holders. Agents that are cut off together still confirm each other: nothing distinguishes that from the loss of all other hosts.

**Tests.** `TestAgentThatIsCutFromTheHoldersReportsNoLostDisk`, `TestIsolatedAgentReportsNoLostDisk`.
