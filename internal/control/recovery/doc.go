// Package recovery brings back the catalog and the VMs that have lost too many hosts, on an operator's request.
//
// The recovery of a VM has three stages:
//
//  1. collect.go asks every live agent and the object store, and returns one Evidence. It changes nothing.
//  2. plan.go and source.go derive a Plan from the Evidence and the Request, in pure functions. A dry run ends here.
//  3. apply.go executes the Plan. Each step is idempotent, and each group changes in one commit.
//
// The plan obeys these rules, which a property test checks:
//   - No disk is recovered while a live agent or the object store is silent, or two copies each have writes that the other
//     lacks. The VM is then blocked: its record says why, it cannot start, and the group of its disk is left as it is,
//     so nothing is uploaded or deleted. The block remembers the silent hosts, so their death does not end it.
//   - A block ends when every silent source has answered and the copies agree, or when the operator names a source or
//     ignores the silent ones.
//   - Only a source that the operator names may lack a write that any evidence shows to be acknowledged.
//   - The VM gets the spec with the highest revision, and the largest size of any copy.
//
// The plan sees the copies of a disk only as diskcopy.Report, and leaves their protocol to Disks.
package recovery
