// Package recovery brings back the catalog and the VMs that have lost too many hosts, on an operator's request.
//
// The recovery of a VM has three stages:
//
//  1. collect.go asks every live agent and the object store, and returns one Evidence. It changes nothing.
//  2. plan.go and source.go derive a Plan from the Evidence and the Request, in pure functions. A dry run ends here.
//     If the plan depends on quarantined files, they are salvaged, and both stages are repeated.
//  3. apply.go executes the Plan. Each step is idempotent, and each group changes in one commit.
//
// The plan obeys these rules, which a property test checks:
//   - No disk is recovered while a live agent or the object store is silent, or two copies each have writes that the other
//     lacks. The VM is then blocked: its record says why, it cannot start, and the group of its disk is left as it is,
//     so nothing is uploaded or deleted. The block remembers the silent hosts, so their death does not end it.
//   - A block ends when every silent source has answered and the copies agree, or when the operator names a source or
//     ignores the silent ones.
//   - Only a source that the operator names may lack a write that any evidence shows to be acknowledged, or the proof that it
//     has the last one. If the VM's summary or record shows that every surviving record of the disk is outdated, no group
//     changes without such a source, because that evidence would be lost.
//   - The VM gets the spec with the highest revision, and the largest size of any copy.
//
// The plan sees the copies of a disk only as diskcopy.Report, and leaves their protocol to Disks.
//
// # Further rules
//
//   - The collection waits up to 30 s for every agent that counts as alive, and 15 s for the first answer of the object
//     store. A store that does not return the VM's spec or its latest checkpoint blocks the VM too. If a silent agent is a
//     voter of the VM's group, the recovery changes nothing and fails, even if that agent is ignored.
//   - A blocked VM can be deleted, but not changed.
//   - A VM needs a recovery if one of its groups has no majority, its disk is lost, or its start has waited 15 s for its
//     disk.
//   - A disk with only a part of an import leaves the VM stopped. A VM whose committed deletion the store has is deleted
//     again. A rebuilt disk gets the snapshots that its head lists. One that the store no longer has is dropped, with a note.
//   - A second source is needed for a replica that reads its older blocks from a checkpoint of version 2.
//   - A VM that was about to replace a deleted one is reported as missing, and must be created again.
//   - Concurrent recoveries of one group run in turn if they reach a common survivor.
//   - A group whose running hosts have missed an earlier recovery is refused, because other hosts have later data. If all
//     of those are lost, evac catalog recover and evac vm recover discard every change since that recovery.
//   - Hosts that have missed a recovery start their old guests, with a network if their gateway has missed it too. If an
//     earlier recovery prevails over a later one, its disk reports checkpoints_failing until the operator names a source.
//   - A host with a directory from before a VM's deletion looks like that VM's survivor. If it runs during the recovery of
//     the catalog, the VM is listed again. If it returns later, it keeps those replicas, and the VM is only reported.
//   - Until a rebuilt catalog shard has confirmed a VM's name and address, that VM does not restart.
package recovery
