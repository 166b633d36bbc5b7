package memory

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

// A guest can outlive the process of its Region. The kernel keeps its pages, their written bits and the
// registration for faults, so an access to a missing page stays blocked. This file has what a later process needs.

// GetBitmapWordCount returns the length of the argument of ShareMissing for memory of sizeBytes.
func GetBitmapWordCount(sizeBytes int64) int { return int(sizeBytes/PageSize+63) / 64 }

// ShareMissing moves the missing set into words, which may be shared memory, until unshare is called. A page leaves
// the set after it has been stored and before the guest can access it, so words is valid whenever this process ends.
// It must follow SetMissing.
func (r *Region) ShareMissing(words []uint64) (unshare func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	missing := r.incoming.missing
	copy(words, missing.words)
	missing.words = words
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		missing.words = slices.Clone(missing.words)
	}
}

// OpenRegion takes ownership of the memfd of an earlier Region. Reattach must follow.
func OpenRegion(file *os.File, sizeBytes int64) (*Region, error) {
	kernel, err := openKernelBackend(file, sizeBytes)
	if err != nil {
		return nil, fmt.Errorf("open memory of %d bytes: %w", sizeBytes, err)
	}
	region := newRegion(kernel, sizeBytes)
	region.file = file
	return region, nil
}

// Reattach continues the tracking and fault handling of an earlier Region for a guest that may be running. Every page
// with storage counts as populated, and thus as dirty for each Tracker. missingWords is what ShareMissing has left, or
// nil if no page is missing. Requests for missing pages are recorded, and passed on from SetPageRequester on.
func (r *Region) Reattach(mapping driver.Mapping, missingWords []uint64) error {
	missing, mapped := NewBitmap(r.pageCount), NewBitmap(r.pageCount)
	copy(missing.words, missingWords)
	missing.updateCount()
	// The guest may have written any present page, so none may be mapped as clean.
	mapped.setRange(0, r.pageCount)
	mapped.updateCount()
	mapped.RemoveAll(missing)
	if err := r.findStoredPages(); err != nil {
		return err
	}
	r.SetMissing(missing)
	r.mu.Lock()
	r.incoming.mapped = mapped
	r.mu.Unlock()
	if kernel, ok := r.backend.(*kernelBackend); ok {
		if err := kernel.reattach(mapping, r.handleFault); err != nil {
			return fmt.Errorf("attach memory of process %d at address %#x again: %w", mapping.PID, mapping.Address, err)
		}
	}
	r.scheduleScan(minScanInterval)
	return nil
}

// SetPageRequester replaces the argument of ArmFaults.
func (r *Region) SetPageRequester(requestPage func(Fault)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.incoming.requestPage = requestPage
}

// reattach changes no registration, because a guest without one would read zeros in place of its missing pages.
func (k *kernelBackend) reattach(mapping driver.Mapping, handleFault func(Fault)) error {
	// Only the first handshake succeeds. The target of a streamed migration has none until its stream has ended.
	handshakeErr := enableFeatures(mapping.Userfaultfd)
	if handshakeErr != nil && !errors.Is(handshakeErr, unix.EINVAL) {
		return handshakeErr
	}
	guest, err := openGuestFiles(mapping, k.sizeBytes)
	if err != nil {
		return err
	}
	k.guest.Store(guest)
	if handshakeErr == nil {
		return guest.enableTracking()
	}
	k.faultLoop.Go(func() { guest.readFaults(handleFault) })
	// The threads whose faults the earlier process has read and not resolved repeat them.
	_, err = callIoctl(guest.userfaultfd, ioctlWake, unsafe.Pointer(&guest.extent))
	return os.NewSyscallError("UFFDIO_WAKE", err)
}

// SetReleaseHook makes the region call hook after it has closed its memfd and before it closes Released. The hook must
// close the caller's duplicates of GetFile. It passes to the result of Detach.
func (r *Region) SetReleaseHook(hook func()) { r.releaseHook = hook }

func (r *Region) finishRelease() {
	if r.releaseHook != nil {
		r.releaseHook()
	}
	close(r.released)
}
