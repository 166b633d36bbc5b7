package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/format/wire"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
)

// A suspension is an outgoing migration whose target is a standby copy, so package lifecycle decides its steps, and an
// agent that adopts the guest settles it like any other. It differs in that the source proposes the commit, and
// forwards no packets afterwards.

// suspensionCutoverTime lengthens the progress timeout of a parked guest. An abort would not shorten its outage.
const suspensionCutoverTime = 8 * time.Second

// ErrNoHolder is the error of a suspension for which no host accepts a copy.
var ErrNoHolder = errors.New("no host can store the VM's memory")

// savedGuest is what a saved state has besides the pages, encoded with package wire.
type savedGuest struct {
	DeviceState      []byte       `cbor:"1,keyasint,omitempty"`
	Network          networkState `cbor:"2,keyasint,omitzero"`
	StartedProbeHash uint64       `cbor:"3,keyasint,omitempty"`
}

// SuspensionRequest asks for the suspension of a movable instance.
type SuspensionRequest struct {
	Key migration.Key
	// ExcludedHolders do not get the saved state.
	ExcludedHolders []ids.HostID
	// Rank is that of a MigrationRequest, and Reason begins the message of the suspended event.
	Rank   int
	Reason string
	// IsForDrain is that of vmrecord.SavedState.
	IsForDrain bool
}

// getSuspendableCopy returns nil unless the instance's guest may be suspended. A streamed guest has no standby copy.
func (s *Supervisor) getSuspendableCopy(key migration.Key) *standby.Copy {
	i, err := s.getInstance(key)
	if err != nil {
		return nil
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if !i.record.AllowsSuspension() || i.state.Incoming.Step != "" || i.isShuttingDownForRestartLocked() || i.ctx.Err() != nil {
		return nil
	}
	return i.standbyCopy
}

// GetSaveOption returns the zero value unless the instance's guest may be suspended.
func (s *Supervisor) GetSaveOption(key migration.Key, excludedHolders []ids.HostID) standby.SaveOption {
	if guestCopy := s.getSuspendableCopy(key); guestCopy != nil {
		return guestCopy.GetSaveOption(excludedHolders)
	}
	return standby.SaveOption{}
}

// ReserveHolder is standby.Copy.ReserveHolder. It returns ErrBusy unless the guest may be suspended, or ErrNoHolder.
func (s *Supervisor) ReserveHolder(ctx context.Context, key migration.Key, excludedHolders []ids.HostID) error {
	guestCopy := s.getSuspendableCopy(key)
	if guestCopy == nil {
		return ErrBusy
	}
	if err := guestCopy.ReserveHolder(ctx, excludedHolders); err != nil {
		return fmt.Errorf("%w: %w", ErrNoHolder, err)
	}
	return nil
}

// SuspendInstance saves a guest on another host and ends it. It returns that host, also after a failure, unless none
// was chosen. Its errors and ctx are those of Migrate.
func (s *Supervisor) SuspendInstance(ctx context.Context, request SuspensionRequest) (holder ids.HostID, err error) {
	guestCopy := s.getSuspendableCopy(request.Key)
	if guestCopy == nil {
		return 0, ErrBusy
	}
	save, err := guestCopy.BeginSave(ctx, request.ExcludedHolders)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNoHolder, err)
	}
	defer save.Close()
	sender := &saveSender{Save: save, request: request}
	_, err = s.Migrate(ctx, MigrationRequest{Key: request.Key, Target: save.GetHolder(), Rank: request.Rank, suspension: sender})
	return save.GetHolder().Host, err
}

// saveSender is the memorySender of a suspension. It has no post-copy, and so neither a deadline nor a relay.
type saveSender struct {
	*standby.Save
	request SuspensionRequest
	// outgoing is set by prepareSuspension.
	outgoing *outgoingMigration
}

func (*saveSender) WaitUntilComplete(context.Context) error { return nil }
func (*saveSender) SetDeadline(time.Time)                   {}
func (*saveSender) SetAwaitingGrant(bool)                   {}
func (*saveSender) SetRelay(ids.HostID)                     {}
func (s *saveSender) GetPath() migration.Path               { return migration.Path{Target: s.GetHolder().Host} }
func (s *saveSender) Close()                                { s.Save.Close() }

// Finalize seals the copy, and proposes the commit in the background.
func (s *saveSender) Finalize(ctx context.Context, deviceState []byte) error {
	o := s.outgoing
	guest := savedGuest{DeviceState: deviceState, Network: o.exportConnections(), StartedProbeHash: o.startedProbeHash.Load()}
	o.completeNetworkState(&guest.Network)
	saved, err := s.Save.Finalize(ctx, wire.Encode(guest))
	if err != nil {
		return err
	}
	saved.IsForDrain = s.request.IsForDrain
	o.operations.Go(func() {
		if _, err := o.proposeUntilDecided(o.handoffCtx, o.key.VM, vmrecord.CommitSuspension(saved, s.request.Reason)); err != nil {
			o.cancelMigration(err)
		} else {
			o.dispatchEvent(lifecycle.Event{Kind: lifecycle.CommitReported, Epoch: o.targetKey.Epoch})
		}
	})
	return nil
}

func (o *outgoingMigration) isSuspension() bool { return o.request.suspension != nil }

// prepareSuspension follows the commit of vmrecord.BeginSuspension.
func (o *outgoingMigration) prepareSuspension() error {
	sender := o.request.suspension
	if err := sender.PinCopy(o.handoffCtx, o.targetKey.Epoch); err != nil {
		return fmt.Errorf("pin the standby copy: %w", err)
	}
	sender.outgoing = o
	o.setSender(sender, sender.Close)
	return nil
}
