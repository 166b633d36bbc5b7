# UDP exchanges lost in a move without rules

**Found by** an independent test (a model), which saw UDP answers stop after a VM's rules were removed, it moved, and they were added again.

**Cause.** The flow table was sent and accepted only while the VM had rules.

**Fix.** It is sent whenever it has a current flow. Recording every datagram of every VM was rejected: a new rule could then never shut out a client that the guest keeps answering.

**Cost.** Every move scans 128 KiB beside the handoff, which does not wait for it.

**Test.** `TestFlowsFollowVMWhoseRulesWereRemoved`. The case then passed three times on the real programs, with a QEMU guest.
