package memory

// zeroPages is never written.
var zeroPages [MaxBatchPages * PageSize]byte

// mapRemainingHoles allocates and maps the zero pages after a post-copy. The kernel cannot end the
// registration for faults without losing the written bits, so the guest would otherwise wait for
// this process at its first access to each of them. They stay unpopulated until the guest writes them.
func (r *Region) mapRemainingHoles() {
	for first := uint32(0); first < r.pageCount; first += MaxBatchPages {
		// An error means that the guest has exited, the region is closed or memory is exhausted.
		if r.mapHolesInRange(first, min(first+MaxBatchPages, r.pageCount)) != nil {
			return
		}
	}
}

func (r *Region) mapHolesInRange(first, end uint32) error {
	return r.claimAndMapPages(first, end, r.claimHoleLocked, r.backend.mapHoles)
}

// claimHoleLocked requires that no page is missing.
func (r *Region) claimHoleLocked(page uint32) bool {
	if r.populated.Contains(page) || r.incoming.mapped.Contains(page) {
		return false
	}
	r.incoming.mapped.Add(page)
	return true
}
