# A suspended VM waited for a holder whose deadline had passed

**Found by** an independent test of the moves (a model). A VM with a failover timeout of 10 min stayed suspended beside an empty host, whose memory it reserved, after its holder had ended with a notice.

**Cause.** Only the silence of an owner was compared with its deadline.

**Fix.** The leader uses the short timeout once the deadlines of all holders have passed, and records the last one for its successors. Until then the VM reserves nothing, and reports the silence.

**Failed attempt.** The first version let the resuming host compare the deadline too. The script still failed: a host that joins after the holder's end has never heard of it. A load now gives up after 4 s of silence, and only the leader waits.
That costs a load its progress if the holder is away for longer.

**Tests.** `TestSuspendedVMWaitsForASilentHolderOnlyUntilItsDeadline`, and the script `suspended-vm-waits-for-ended-holder`.
