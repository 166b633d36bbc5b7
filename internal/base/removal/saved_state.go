package removal

import (
	"fmt"
	"slices"

	"evac/internal/base/ids"
)

// NewSavedStateSubject returns the copy on holder of the memory of the suspended vm.
func NewSavedStateSubject(vm ids.VMID, holder ids.HostID) Subject {
	return Subject{KindSavedState, vm.GetGroup(ids.KindVM), holder}
}

// SavedCopyRelease states that the committed record of a VM does not name a copy of a saved state, and never will: the VM has
// resumed or restarted, the suspension was aborted, or other copies have replaced this one.
type SavedCopyRelease struct {
	VM     ids.VMID
	CopyID uint64
	// RecordedCopyIDs and MayBeRecordedLater come from a linearizable read of the VM's record.
	RecordedCopyIDs    []uint64
	MayBeRecordedLater bool
}

func (e SavedCopyRelease) validateFor(subject Subject) error {
	if subject != NewSavedStateSubject(e.VM, subject.Holder) || e.MayBeRecordedLater || slices.Contains(e.RecordedCopyIDs, e.CopyID) {
		return fmt.Errorf("the record of VM %s does not exclude copy %016x", e.VM, e.CopyID)
	}
	return nil
}

// SavedStateDisplacement states that the first or second copy of a disk lacks MissingBytes on the subject's host, although all
// caches and third copies yield.
type SavedStateDisplacement struct {
	VM           ids.VMID
	MissingBytes int64
}

func (e SavedStateDisplacement) validateFor(subject Subject) error {
	if subject != NewSavedStateSubject(e.VM, subject.Holder) || e.MissingBytes <= 0 {
		return fmt.Errorf("%d missing bytes do not displace the saved state of VM %s", e.MissingBytes, e.VM)
	}
	return nil
}
