package standby

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// This file is the holder's side of a suspension. A copy is pinned from the start of a save until ReleaseSavedCopy, and is
// no cache meanwhile: it has no lease, its file alone counts, and only the streams of that save can write it. The
// manifest seals it, after which nothing can.

var (
	// ErrSavedStateLost is positive evidence that a copy can never supply its saved state.
	ErrSavedStateLost = wire.NewError("standby.saved_state_lost", "the saved state is lost")
	errOtherWriter    = errors.New("the copy is pinned for another writer, or is sealed")
)

type sealRequest struct {
	Copy     vmrecord.SavedCopy `cbor:"1,keyasint,omitzero"`
	Manifest []byte             `cbor:"2,keyasint,omitempty"`
}

var (
	pinMethod      = transport.Method[vmrecord.SavedCopy, struct{}]{Name: "standby.pin", Class: linksched.ClassControl}
	sealMethod     = transport.Method[sealRequest, struct{}]{Name: "standby.seal", Class: linksched.ClassControl}
	manifestMethod = transport.Method[vmrecord.SavedCopy, []byte]{Name: "standby.manifest", Class: linksched.ClassControl}
)

// pin is zero for a copy that is a cache.
type pin struct {
	saved vmrecord.SavedCopy
	// manifest and health are nil until the copy is sealed.
	manifest []byte
	health   *copyHealth
	// wireBytes is the result of estimateStateBytes.
	wireBytes int64
	// undoKeep is nil unless the next agent would restore the copy.
	undoKeep func() error
}

func (p pin) isSet() bool { return p.saved.Epoch != 0 }

// admitsWriter takes zero for the uploads of a refresh.
func (p pin) admitsWriter(writer vmrecord.SavedCopy) bool {
	return p.saved == writer && p.manifest == nil
}

func (s *pageStore) getPin() pin {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.pin
}

// replacePin calls getNext while the file is not being written. It changes nothing if that fails.
func (s *pageStore) replacePin(getNext func(current pin) (pin, error)) error {
	s.fileMu.Lock()
	defer s.fileMu.Unlock()
	next, err := getNext(s.pin)
	if err != nil {
		return err
	}
	if s.pin.undoKeep != nil {
		err = s.pin.undoKeep()
	}
	if err != nil { // The next agent might restore the file, and then reuse the keystream of a later write.
		s.file.isDropped.Store(true)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pin = next
	return err
}

func getLocation(saved vmrecord.SavedCopy) location {
	return location{Holder: saved.Holder, ID: copyID(saved.CopyID)}
}

// handlePin replaces the pin of an earlier suspension. The later epoch proves that this one has aborted or was resumed.
func (m *Manager) handlePin(_ context.Context, _ ids.HostID, saved vmrecord.SavedCopy) (struct{}, error) {
	held, err := m.getHeldCopy(getLocation(saved).ID)
	if err != nil {
		return struct{}{}, err
	}
	err = held.replacePin(func(current pin) (pin, error) {
		if saved.Epoch <= current.saved.Epoch {
			return current, errOtherWriter
		}
		return pin{saved: saved}, nil
	})
	// A host that is not leaving at this point lists the pin before its release.
	if m.pinsChanged.Notify(); err == nil && m.isHostLeaving() {
		err = errors.New("the host is leaving")
	}
	return struct{}{}, err
}

func (m *Manager) handleSeal(ctx context.Context, from ids.HostID, request sealRequest) (struct{}, error) {
	held, err := m.getHeldCopy(getLocation(request.Copy).ID)
	if err != nil {
		return struct{}{}, err
	}
	if err := held.replacePin(func(current pin) (sealed pin, err error) {
		if sealed = (pin{saved: request.Copy, manifest: request.Manifest, health: &copyHealth{}, wireBytes: estimateStateBytes(request.Manifest)}); !current.admitsWriter(request.Copy) || held.file.isDropped.Load() {
			return current, errOtherWriter
		}
		if m.config.Keeper != nil {
			if sealed.undoKeep, err = m.keepCopy(held, sealed); err != nil {
				return current, fmt.Errorf("record the saved state of VM %s for the next agent: %w", held.Name, err)
			}
		}
		return sealed, nil
	}); err != nil {
		return struct{}{}, err
	}
	held.evictMemory()
	m.pinsChanged.Notify()
	return m.handleCheck(ctx, from, request.Copy)
}

// getSealedCopy returns the copy and its pin, or ErrSavedStateLost.
func (m *Manager) getSealedCopy(saved vmrecord.SavedCopy) (*heldCopy, pin, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if held := m.held[getLocation(saved).ID]; held != nil {
		if current := held.getPin(); current.saved == saved && current.manifest != nil {
			return held, current, nil
		}
	}
	return nil, pin{}, fmt.Errorf("%w: its host no longer has it", ErrSavedStateLost)
}

func (m *Manager) handleManifest(_ context.Context, _ ids.HostID, saved vmrecord.SavedCopy) ([]byte, error) {
	_, sealed, err := m.getSealedCopy(saved)
	return sealed.manifest, err
}

// serveSavedPages handles a message of a save, whose pages neither wait for migrations nor enter memory.
func (s *uploadServer) serveSavedPages(kind messageKind, pages selection, payload, buffer []byte) (err error) {
	s.writeSlots <- struct{}{}
	if kind == kindVerify {
		pages, err = s.held.selectMatchingPages(verification{pages, payload}, s.codec.Seed, buffer)
	} else if payload, err = s.stream.decompressContents(pages, payload); err == nil {
		err = s.held.storeInFile(s.writer, pages, payload, blockImage{buffer: buffer})
	}
	if <-s.writeSlots; err != nil || kind != kindVerify {
		return err
	}
	return s.stream.sendMessage(pages, nil)
}

// selectMatchingPages writes the block of request back, and returns the pages whose versions in the file have its hashes.
func (s *pageStore) selectMatchingPages(request verification, seed uint64, buffer []byte) (selection, error) {
	if len(request.hashes) != request.countPages()*hashBytes {
		return selection{}, fmt.Errorf("block %d has %d bytes of hashes for %d pages", request.block, len(request.hashes), request.countPages())
	}
	scratch := acquireBlockBuffer()
	defer scratch.Release()
	if _, err := s.saveBlock(request.block, scratch.Bytes, buffer); err != nil {
		return selection{}, err
	}
	contents, err := s.file.readPages(request.selection, buffer)
	if err != nil {
		return selection{}, err
	}
	return selectVerifiedPages(request, contents, seed), nil
}

// PinnedCopy is a copy on this host that the record of its VM may name.
type PinnedCopy struct {
	VM   ids.VMID
	Name string
	Copy vmrecord.SavedCopy
	// IsSealed is false while pages may be missing. No record can name the copy until it is true.
	IsSealed bool
	// Sender has created the copy or last renewed it. It is zero for a sealed copy, and WireBytes for any other.
	Sender               ids.HostID
	SizeBytes, WireBytes int64
}

// ListPinnedCopies returns them in no particular order.
func (m *Manager) ListPinnedCopies() (pinned []PinnedCopy) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, held := range m.held {
		current := held.getPin()
		listed := PinnedCopy{VM: held.VM, Name: held.Name, Copy: current.saved, IsSealed: current.manifest != nil, SizeBytes: held.getSizeBytes(), WireBytes: current.wireBytes}
		if !listed.IsSealed {
			listed.Sender = held.owner
		}
		if current.isSet() {
			pinned = append(pinned, listed)
		}
	}
	return pinned
}

// GetPinSignal returns a signal, for one reader, that follows each change of a pin and each call of SetLeaving.
func (m *Manager) GetPinSignal() workqueue.Signal { return m.pinsChanged }

// ReleaseSavedCopy makes a copy a cache again, with a new lease, unless its pin has changed since it was listed. Only a sealed one
// needs evidence.
func (m *Manager) ReleaseSavedCopy(pinned PinnedCopy, evidence removal.Evidence) error {
	held, err := m.getHeldCopy(getLocation(pinned.Copy).ID)
	if err != nil {
		return nil //nolint:nilerr // The copy has been dropped.
	}
	m.mu.Lock()
	held.renewTime, held.value = time.Now(), SavedCopyValue{}
	m.mu.Unlock()
	err = held.replacePin(func(current pin) (pin, error) {
		if current.saved != pinned.Copy || current.manifest != nil && !pinned.IsSealed {
			return current, errOtherWriter
		}
		return pin{}, m.authorizeRemoval(held, evidence)
	})
	if errors.Is(err, errOtherWriter) {
		return nil
	} else if err != nil {
		m.dropCopy(held.ID, err.Error()) // That spares a copy that is still pinned.
		return err
	}
	m.pinsChanged.Notify()
	return nil
}
