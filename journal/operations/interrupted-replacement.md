# A replacement that left no VM

**Found by** a review of the journal (a model), and then shown in the simulation: the agent of a `ReplaceVM` crashed after the deletion, and the name stayed without a VM.
A partition or a timeout at that point did the same.

**Cause.** Only the agent knew that the staged VM had to take the name. The leader of the catalog shard took it for an abandoned creation.

**Fix.** The deletion stores the new spec in the old VM's record. The command that frees the name turns that into a pending replacement of the shard, and the activation
of any VM under the name ends it. After 16 s the shard's leader creates the VM. Its registration requires the pending replacement, so it cannot follow a later deletion.
An inherited address stays reserved meanwhile. A creation that is still refused after a minute ends with a `capacity_needed` event.

**Considered, not built.** Completing the staged VM itself. The agent may have created a part of its VM group with another first record, and may itself be a chosen host.
Letting the old VM's group repeat the creation fails too: it cannot tell a successor that was never created from one that was deleted again.

**Cost.** New fields, which need cluster version 3. A `ReplaceVM` that has failed after its deletion can still create the VM, whose ID is then not that of the first attempt.
A forced recovery of the shard drops its pending replacements, because the lost commits may have ended them.

**Runs.** On five real agents, one was killed during 16 concurrent replacements. The previous release lost three VMs in three of four runs, and this one none in three.

**Tests.** `TestReplacementOutlivesItsAgent`, whose run at version 2 is marked as `replacement-crash-at-version-2`; `TestAgentCrashAtAnyTimeOfAReplacementLeavesAVM`;
`TestInterruptedReplacementDoesNotFollowALaterDeletion`; `TestInterruptedReplacementWithoutCapacityEndsWithAnEvent`.

## Cluster version 2

No fix keeps the call available there, because any other node may run the previous release. Take two histories in which the agent crashes after it has staged the new VM. In the first,
it had committed the deletion. In the second, an agent of the previous release then acknowledges a `DeleteVM`. A leader of that release removes the VM's group and passes nothing of it to the catalog,
so both end with the same staged entry and tombstone. The first needs the VM created, and the second forbids it. A catalog leader of that release also abandons the entry by itself.

Refusing `ReplaceVM` until version 3 would end the bug, but leave operators only a deletion and a creation, which have the same gap and reserve no room. The caller gets an error,
loses nothing that it has not asked to delete, and a repeated `evac apply` creates the VM.

## Later

A recovery now reports each replacement that it drops, by an event and as a missing VM. See [collect, plan, apply](../recovery/collect-plan-apply.md).
