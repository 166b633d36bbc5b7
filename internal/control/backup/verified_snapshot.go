package backup

import (
	"context"
	"errors"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// This file takes the snapshots on which a caller relies at once. It reads every object before it reports a success,
// because a damaged one can be replaced only while the caller has not changed the disk.

// maxReadCount bounds how often one call reads a snapshot. A repair precedes each read but the first.
const maxReadCount = 3

// findDamageMethod takes the name of a manifest, and reads every object of its checkpoint. It returns the name of one
// that may be lost, or "". An error is no verdict.
var findDamageMethod = transport.Method[string, string]{Name: "backup.find_damage", Class: linksched.ClassControl}

// CreateSnapshot returns the snapshot that has snapshotName, which it takes unless the VM has one. It succeeds only if it
// has read every object of that snapshot. An outage can leave an unverified one. record is committed.
func (s *Service) CreateSnapshot(ctx context.Context, record vmrecord.Record, snapshotName string) (Snapshot, error) {
	_, err := s.FindSnapshot(ctx, record, snapshotName, 0)
	// Nobody has been told of the content of a new snapshot, so a later state of the disk can replace it.
	isNew := errors.Is(err, ErrNotFound)
	if err := s.takeSnapshot(ctx, record, snapshotName); err != nil {
		return Snapshot{}, err
	}
	for readCount := 1; ; readCount++ {
		snapshot, damagedName, err := s.readSnapshot(ctx, record, snapshotName)
		if err != nil {
			return Snapshot{}, fmt.Errorf("snapshot %s of VM %s is not verified: %w", snapshotName, record.Spec.Name, err)
		} else if damagedName == "" {
			snapshot.Verification = vmhead.Verified
			listSnapshots := func() ([]Snapshot, error) { return s.ListSnapshots(ctx, record) }
			_ = s.storeVerification(ctx, snapshot, vmhead.Verified, listSnapshots) // The leader stores its own result.
			return snapshot, nil
		}
		mayRepair := readCount < maxReadCount && !snapshot.IsInherited
		if mayRepair && s.repairSnapshot(ctx, snapshot, damagedName) == nil {
			continue
		}
		// The leader may have repaired the snapshot, and then has removed its damaged objects.
		if current, err := s.FindSnapshot(ctx, record, snapshotName, 0); err != nil {
			return Snapshot{}, err
		} else if mayRepair && current.Version != snapshot.Version {
			continue
		}
		damage := fmt.Errorf("snapshot %s of VM %s cannot be restored, and no replica has replaced its object %s: %w", snapshotName, record.Spec.Name, damagedName, objectstore.ErrDamaged)
		if !isNew {
			return Snapshot{}, fmt.Errorf("%w; delete the snapshot, or use another name", damage)
		} else if err := s.DeleteSnapshot(ctx, record.ID, snapshot); !mayRepair || err != nil && !errors.Is(err, ErrNotFound) {
			return Snapshot{}, errors.Join(damage, err)
		} else if err := s.takeSnapshot(ctx, record, snapshotName); err != nil {
			return Snapshot{}, err
		}
	}
}

// readSnapshot returns the snapshot that has snapshotName, and the result of findDamageMethod for it.
func (s *Service) readSnapshot(ctx context.Context, record vmrecord.Record, snapshotName string) (snapshot Snapshot, damagedName string, err error) {
	if snapshot, err = s.FindSnapshot(ctx, record, snapshotName, 0); err != nil {
		return snapshot, "", err
	}
	host := s.chooseLocalCopyHost(record.ID)
	if damagedName, err = liveness.CallUntilFailure(ctx, s.Liveness, findDamageMethod, host, snapshot.Manifest); err != nil && host != s.Transport.GetHost() {
		damagedName, err = s.handleFindDamage(ctx, 0, snapshot.Manifest) // That host may have failed.
	}
	return snapshot, damagedName, err
}

// handleFindDamage yields the link to migrations. The fetch rate does not apply, because a caller waits.
func (s *Service) handleFindDamage(ctx context.Context, _ ids.HostID, manifestName string) (damagedName string, _ error) {
	_, err := s.handleVerify(objectstore.WithoutFetchRate(ctx), 0, manifestName)
	if !objectstore.MayObjectBeLost(err) {
		return "", err
	} else if failed, ok := errors.AsType[*checkpoint.ObjectError](err); ok {
		return failed.Name, nil
	}
	return manifestName, nil
}
