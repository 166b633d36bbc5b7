package standby

import (
	"context"
	"errors"
	"slices"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory"
	"evac/internal/network/transport"
)

// Replication gives another host a copy of a saved state that this host holds.
type Replication struct {
	*savedUpload
	source   *heldCopy
	state    vmrecord.SavedState
	encoded  []byte
	manifest manifest
	pages    *memory.Bitmap
}

// BeginReplication creates an empty copy of local, which state names, on a host that has none and is not excluded. isUrgent
// means that no copy outlasts the current notices.
func (m *Manager) BeginReplication(ctx context.Context, state vmrecord.SavedState, local vmrecord.SavedCopy, isUrgent bool, excluded []ids.HostID) (r *Replication, err error) {
	r = &Replication{state: state}
	if r.source, r.encoded, err = m.getSealedCopy(local); err != nil {
		return nil, err
	}
	if r.manifest, r.pages, err = decodeManifest(r.encoded, state, r.source.PageCount); err != nil {
		return nil, err
	}
	request := copyRequest{VM: r.source.VM, Name: r.source.Name, PageCount: r.source.PageCount}
	if isUrgent {
		request.Purpose = purposeSavedState
	}
	for _, listed := range state.ListCopies() {
		excluded = append(slices.Clip(excluded), listed.Copy.Holder)
	}
	created, err := m.createCopy(ctx, request, holderConstraints{acceptsAnyZone: true, excluded: excluded})
	if err != nil {
		return nil, err
	}
	r.savedUpload = m.newSavedUpload(created, r.source.PageCount)
	return r, nil
}

// SendPages fills and seals the copy, and returns the value for vmrecord.AddSavedCopy. ErrSavedStateLost means that the local
// copy is damaged.
func (r *Replication) SendPages(ctx context.Context) (added vmrecord.SavedState, err error) {
	defer func() {
		if err != nil {
			r.manager.removeCopy(r.location)
		}
	}()
	if err := r.pinCopy(ctx, r.state.Copy.Epoch, r.state.GetLastMoveCount()+1); err != nil {
		return added, err
	}
	if err := r.sendPages(ctx, r.pages, func(_ context.Context, pages selection, buffer []byte) (contents, _ []byte, err error) {
		if contents, err = r.source.file.readPages(pages, buffer); err == nil {
			err = r.manifest.verifyBlock(pages.block, contents)
		}
		return contents, nil, err
	}); err != nil {
		return added, err
	}
	if added, err = r.sealCopy(ctx, r.encoded); err != nil {
		return added, errors.New(err.Error()) // The loss of the new copy is not that of the local one.
	}
	return added, nil
}

// CheckSavedCopies asks the holders of copies at once. A result is nil for a confirmed copy, and only ErrSavedStateLost is final.
func CheckSavedCopies(ctx context.Context, t *transport.Transport, copies []vmrecord.SavedReplica) []error {
	results := make([]error, len(copies))
	var calls sync.WaitGroup
	for index, listed := range copies {
		calls.Go(func() { results[index] = checkSavedCopy(ctx, t, listed.Copy) })
	}
	calls.Wait()
	return results
}
