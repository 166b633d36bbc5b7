package replicastore

import (
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

// A forced recovery can continue from any batch, and independent recoveries allocate the same epochs. The chains of a disk
// therefore form a tree, in which stamps are comparable only within one branch. See journal/recovery/checkpoint-of-another-recovery.md.

// RecoveryEpochGap is the least amount by which a forced recovery raises the highest epoch that it knows.
const RecoveryEpochGap = 1024

// maxAncestorCount bounds Lineage.Ancestors, which every batch and journal record repeats.
const maxAncestorCount = 8

// Lineage names the branches of one chain. The zero value is the first branch of the disk if the chain ends at an epoch
// below RecoveryEpochGap, and is otherwise unknown.
type Lineage struct {
	// BranchID is random, and identifies the last branch.
	BranchID uint64 `cbor:"1,keyasint,omitempty"`
	// FirstVersion is that of the record's Checkpoints when the branch began.
	FirstVersion uint64 `cbor:"2,keyasint,omitempty"`
	// Ancestors has the earlier branches, latest first. An unused element is zero.
	Ancestors [maxAncestorCount]Branch `cbor:"3,keyasint,omitzero"`
	// IsImporting is true if the chain ends within an import, so that the disk has only a part of an image.
	IsImporting bool `cbor:"4,keyasint,omitempty"`
	// Proven has diskrecord.Ancestor.Proven for each element of Ancestors.
	Proven [maxAncestorCount]diskrecord.Stamp `cbor:"5,keyasint,omitzero"`
}

// Branch states that a chain has every batch of branch ID up to End, and none after it. The first branch has ID zero.
type Branch struct {
	_   struct{} `cbor:",toarray"`
	ID  uint64
	End diskrecord.Stamp
}

// listBranches returns the known branches of the chain that ends at end, latest first.
func (l Lineage) listBranches(end diskrecord.Stamp) (branches []Branch) {
	if l.BranchID != 0 || end.Epoch < RecoveryEpochGap {
		branches = append(branches, Branch{ID: l.BranchID, End: end})
	}
	for _, ancestor := range l.Ancestors {
		if !ancestor.End.IsZero() {
			branches = append(branches, Branch{ID: ancestor.ID, End: GetEarlierStamp(ancestor.End, end)})
		}
	}
	return branches
}

// FindCommonStamp returns a stamp up to which every batch of the chain of s is also on the chain of source, which ends at
// sourceEnd. That chain supplies blocks like a replica at the result. isRelated is false if no branch is known to be in both.
func (s State) FindCommonStamp(source Lineage, sourceEnd diskrecord.Stamp) (_ diskrecord.Stamp, isRelated bool) {
	// Even if the end of the first branch is unknown, the batches after it have higher epochs than any in that branch.
	localBranches := append(s.Lineage.listBranches(s.Progress), Branch{End: s.Progress})
	for _, branch := range source.listBranches(sourceEnd) {
		if index := slices.IndexFunc(localBranches, func(local Branch) bool { return local.ID == branch.ID }); index >= 0 {
			localEnd := localBranches[index].End
			return GetEarlierStamp(source.getSharedEnd(branch, localEnd), s.Lineage.getSharedEnd(localBranches[index], branch.End)), true
		}
	}
	return GetEarlierStamp(diskrecord.OriginStamp, sourceEnd), false // The origin of a clone is on every chain.
}

// getSharedEnd returns the stamp up to which the part of l in branch can be on another chain, which follows that branch up to otherEnd.
// The takeover of a later writer on that chain may have discarded the unproven entries.
func (l Lineage) getSharedEnd(branch Branch, otherEnd diskrecord.Stamp) diskrecord.Stamp {
	index := slices.IndexFunc(l.Ancestors[:], func(ancestor Branch) bool { return ancestor.ID == branch.ID })
	if index < 0 || l.Proven[index].IsZero() || otherEnd.GetWriter().Compare(branch.End.GetWriter()) <= 0 {
		return branch.End
	}
	return GetEarlierStamp(branch.End, l.Proven[index])
}

// GetEarlierStamp returns the lesser of two stamps.
func GetEarlierStamp(a, b diskrecord.Stamp) diskrecord.Stamp {
	if b.IsBefore(a) {
		return b
	}
	return a
}
