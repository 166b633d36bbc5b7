package standby

import (
	"context"
	"errors"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory"
)

// Replication gives another host a copy of a saved state that this host holds.
type Replication struct {
	*savedUpload
	source   *heldCopy
	state    vmrecord.SavedState
	sealed   pin
	manifest manifest
	pages    *memory.Bitmap
}

// BeginReplication creates an empty copy of local, which state names, on a host that has none and is not excluded. isUrgent
// means that no copy outlasts the current notices.
func (m *Manager) BeginReplication(ctx context.Context, state vmrecord.SavedState, local vmrecord.SavedCopy, isUrgent bool, excluded []ids.HostID) (r *Replication, err error) {
	r = &Replication{state: state}
	if r.source, r.sealed, err = m.getSealedCopy(local); err != nil {
		return nil, err
	}
	if r.manifest, r.pages, err = decodeManifest(r.sealed.manifest, state, r.source.PageCount); err != nil {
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

// SendPages fills and seals the copy, and returns the value for vmrecord.AddSavedCopy. ErrSavedStateLost and
// ErrSavedCopyUnreadable describe the local copy.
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
		if contents, err = r.sealed.health.readPages(r.source.file, pages, buffer); err == nil {
			err = r.manifest.verifyBlock(pages.block, contents)
		}
		return contents, nil, err
	}); err != nil {
		return added, err
	}
	if added, err = r.sealCopy(ctx, r.sealed.manifest); err != nil {
		return added, errors.New(err.Error()) // The loss of the new copy is not that of the local one.
	}
	return added, nil
}
