# A label was answered with some of its VMs

**Found by** an independent test of [the previous DNS fix](dns-without-the-catalog.md) (a model). A gateway that was cut off from the agents answered a label of twelve VMs with a few of them, and NOERROR.

**Cause.** That fix dropped each outdated shard from the answer, and failed a query only if nothing remained. The 16 shards expire within one poll interval of each other, and one shard can stay without a leader for long.
Two more paths gave a subset: a listing that omits a VM whose address is unconfirmed after a recovery, and an SRV answer for a VM whose pool the gateway had not learned yet.

**Fix.** A label is answered with all its VMs or with SERVFAIL. A listing now carries the labels of the VMs that it omits.

Rejected: failing every label while any listing is partial. A VM without a leader stays unconfirmed until an operator acts, which would have ended all lookups by label.

**Cost.** While one of the 16 shards has had no leader for 10 s, no label resolves. Names of single VMs still do.

**Test.** `TestLabelAnswerHasAllVMsOrFails`, and the script `isolated-gateway-answers-label-partly`.
