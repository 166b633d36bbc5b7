package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
)

// This file keeps a snapshot for its readers. An export or a copy has a hold, which expires if its host fails. A restore
// discards the disk, so the snapshot itself stays until an import has finished.

const (
	holdPrefix        = "reader/"
	holdLifetime      = 10 * time.Minute
	holdRenewalPeriod = time.Minute
	// holdTimeout bounds a renewal or a release.
	holdTimeout = 5 * time.Second
)

// OpenSnapshot returns a reader whose traffic is background work. Its objects outlast the snapshot until release is called.
func (s *Service) OpenSnapshot(ctx context.Context, snapshot Snapshot) (_ *checkpoint.Reader, release func(), err error) {
	if release, err = s.holdSnapshot(ctx, snapshot); err != nil {
		return nil, nil, err
	}
	reader, err := s.openCheckpoint(ctx, Source{}, snapshot.Manifest)
	if err != nil {
		release()
		return nil, nil, err
	}
	return reader, release, nil
}

// holdSnapshot renews the hold until release is called, also after the end of ctx.
func (s *Service) holdSnapshot(ctx context.Context, snapshot Snapshot) (release func(), err error) {
	id := holdPrefix + rand.Text()
	renewHold := func(ctx context.Context) error {
		return s.changePins(ctx, snapshot, diskrecord.HoldCheckpoint(id, snapshot.Version, time.Now().Add(holdLifetime)))
	}
	if err := renewHold(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for workqueue.Sleep(ctx, holdRenewalPeriod) == nil {
			ctx, cancel := context.WithTimeout(ctx, holdTimeout)
			_ = renewHold(ctx) // The lifetime spans several renewals.
			cancel()
		}
	})
	return func() {
		cancel()
		renewals.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), holdTimeout)
		defer cancel()
		_ = s.changePins(ctx, snapshot, diskrecord.RemovePin(id)) // Otherwise it expires.
	}, nil
}

// changePins proposes a command that needs the pin of snapshot.
func (s *Service) changePins(ctx context.Context, snapshot Snapshot, command diskrecord.Command) (err error) {
	if snapshot.IsInherited {
		err = s.changeInheritedPins(ctx, snapshot.Disk, command)
	} else {
		_, err = diskrecord.Type.Propose(ctx, s.Provisioner.Groups, snapshot.Disk, command)
	}
	if errors.Is(err, diskrecord.ErrNoCheckpoint) {
		return fmt.Errorf("snapshot %s has been deleted: %w", snapshot.Name, ErrNotFound)
	}
	return err
}

func (s *Service) releaseExpiredHolds(ctx context.Context, vm ids.VMID, disk diskrecord.Record) (err error) {
	for _, pin := range disk.Checkpoints.Pins {
		if pin.IsHold() && time.Now().After(pin.ExpiryTime) {
			err = errors.Join(err, s.Provisioner.Disks.UnpinCheckpoint(ctx, vm, pin.ID))
		}
	}
	return err
}

// reserveSnapshot precedes the BeginImport that is conditional on record.
func (s *Service) reserveSnapshot(ctx context.Context, record vmrecord.Record, snapshot Snapshot) error {
	return s.changePins(ctx, snapshot, diskrecord.ReservePin(snapshot.getPinID(), snapshot.Version, record.LastEpoch))
}

// DeleteSnapshot leaves a later snapshot of the same name alone. It returns vmrecord.ErrConflict while a restore of
// the snapshot is unfinished.
func (s *Service) DeleteSnapshot(ctx context.Context, vm ids.VMID, snapshot Snapshot) error {
	record, err := vmrecord.Type.Read(ctx, s.Provisioner.Groups, vm)
	for err == nil {
		if record.ImportState == vmrecord.ImportIncomplete && record.ImportSource == snapshot.Manifest {
			return fmt.Errorf("snapshot %s is kept until the restore or import of VM %s has finished; wait for it, or repeat it: %w", snapshot.Name, record.Spec.Name, vmrecord.ErrConflict)
		}
		if record.IsNeededByRollout(snapshot.Name) {
			return record.ValidateNoRollout()
		}
		if err = s.changePins(ctx, snapshot, diskrecord.RemovePinOfVersion(snapshot.getPinID(), snapshot.Version, record.LastEpoch)); !errors.Is(err, diskrecord.ErrPinReserved) {
			return err
		}
		// A new epoch rejects the BeginImport of a restore that has not begun, and whose host may have failed.
		if record, err = vmrecord.Type.Propose(ctx, s.Provisioner.Groups, vm, vmrecord.ClaimDisk(record.Epoch)); err != nil {
			return fmt.Errorf("snapshot %s is reserved for a restore: %w", snapshot.Name, err)
		}
	}
	return err
}
