# The DNS sent clients to guests that had never been ready

**Found by** an independent test of a user's tasks (a model). With `max_surge: 3` and an image whose server never starts, half of a label's answers led to the surge VMs, for up to six minutes.

**Cause.** A VM was listed from its boot. Only a rollout hid an unproven guest, and surge VMs, like the VMs of a higher `count`, have none.

**Fix.** A boot with a probe marks the record, and the owner clears the mark when the probe first passes. That covers every boot, also a restart after a crash. A migration or a resumption keeps the mark as it is.
Creating one surge VM before the others would have left that one in the answers.

**Cost.** One more Raft write per boot of a VM with a probe, and its label lists it about a second later. Guests whose probe needs the label's answer, as in the bootstrap of a cluster, must use VM names instead. A guest that passes once and fails later stays listed until it is restarted.

**Tests.** `TestVMServesOnlyOnceItsProbeHasPassed` and `test/bugs/fixed/unready-surge-vms-in-dns.sh`.
