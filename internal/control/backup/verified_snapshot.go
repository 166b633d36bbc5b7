package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// This file takes the snapshots on which a caller relies at once. A checkpoint gets the name of a snapshot only after all
// of its objects were read, so no call deletes a snapshot or changes its content.

const (
	// maxCheckpointCount bounds the checkpoints that one call reads for a snapshot. A repair precedes each but the first.
	maxCheckpointCount = 3
	// rereadDelay separates the two reads that must fail before a repair.
	rereadDelay = time.Second
)

// objectDamage is the result of reading every object of a checkpoint. The zero value means that all are intact.
type objectDamage struct {
	// Name is that of an object that satisfies objectstore.MayObjectBeLost, and IsLost reports objectstore.IsObjectLost.
	Name   string `cbor:"1,keyasint,omitempty"`
	IsLost bool   `cbor:"2,keyasint,omitempty"`
}

func (d objectDamage) toError() error {
	if d.IsLost {
		return fmt.Errorf("no replica has replaced object %s: %w", d.Name, objectstore.ErrDamaged)
	}
	return fmt.Errorf("read object %s: %w: %w", d.Name, objectstore.ErrUnavailable, objectstore.ErrInterrupted)
}

// findDamageMethod takes the name of a manifest. An error is no verdict.
var findDamageMethod = transport.Method[string, objectDamage]{Name: "backup.find_damage", Class: linksched.ClassControl}

// CreateSnapshot returns the snapshot that has snapshotName, which it takes unless the VM has one. It succeeds only if it
// has read every object of that snapshot. record is committed.
func (s *Service) CreateSnapshot(ctx context.Context, record vmrecord.Record, snapshotName string) (snapshot Snapshot, _ error) {
	var verifiedManifest string
	err := s.takeSnapshot(ctx, record, snapshotName, func(ctx context.Context, vm ids.VMID, pinID string) (pinned diskrecord.Checkpoint, err error) {
		if verifiedManifest, err = s.pinVerifiedCheckpoint(ctx, vm, pinID); err != nil {
			return pinned, err
		}
		return s.Provisioner.Disks.PinCheckpoint(ctx, vm, pinID) // It returns the existing pin.
	})
	if err == nil {
		snapshot, err = s.FindSnapshot(ctx, record, snapshotName, 0)
	}
	if err == nil && snapshot.Manifest != verifiedManifest { // Another call has taken it.
		snapshot, err = s.verifyExistingSnapshot(ctx, record, snapshot)
	}
	if err != nil {
		return Snapshot{}, err
	}
	snapshot.Verification = vmhead.Verified
	listSnapshots := func() ([]Snapshot, error) { return s.ListSnapshots(ctx, record) }
	_ = s.storeVerification(ctx, snapshot, vmhead.Verified, listSnapshots) // The leader stores its own result.
	return snapshot, nil
}

// pinVerifiedCheckpoint adds the pin pinID unless it exists. It returns the manifest whose objects it has read, or "".
func (s *Service) pinVerifiedCheckpoint(ctx context.Context, vm ids.VMID, pinID string) (manifestName string, _ error) {
	for checkpointCount := 1; ; checkpointCount++ {
		disk, err := diskrecord.Type.Read(ctx, s.Provisioner.Groups, vm)
		if _, exists := disk.Checkpoints.GetPin(pinID); exists || err != nil {
			return "", err
		}
		manifestName, damage, err := s.pinCurrentDiskIfIntact(ctx, vm, pinID)
		if err != nil || damage.Name == "" {
			return manifestName, err
		} else if checkpointCount == maxCheckpointCount {
			return "", damage.toError()
		} else if _, err := s.replaceDamagedObject(ctx, vm, damage.Name); err != nil {
			return "", fmt.Errorf("%w: %w", damage.toError(), err)
		}
	}
}

func (s *Service) pinCurrentDiskIfIntact(ctx context.Context, vm ids.VMID, pinID string) (manifestName string, damage objectDamage, _ error) {
	held, err := s.holdCurrentDisk(ctx, vm)
	defer held.releaseHold()
	if err != nil {
		return "", damage, err
	} else if held.IsImporting {
		return "", damage, diskrecord.ErrPartialCheckpoint
	} else if damage, err = s.findLastingDamage(ctx, vm, held.Manifest); err != nil || damage.Name != "" {
		return "", damage, err
	}
	_, err = diskrecord.Type.Propose(ctx, s.Provisioner.Groups, vm, diskrecord.PinHeldCheckpoint(pinID, held.Version, time.Now()))
	return held.Manifest, damage, err
}

// verifyExistingSnapshot returns snapshot, or a repaired one with the same content, once it has read all of its objects.
func (s *Service) verifyExistingSnapshot(ctx context.Context, record vmrecord.Record, snapshot Snapshot) (Snapshot, error) {
	for checkpointCount := 1; ; checkpointCount++ {
		damage, err := s.findLastingDamage(ctx, record.ID, snapshot.Manifest)
		if err == nil && damage.Name == "" {
			return snapshot, nil
		} else if err == nil && checkpointCount < maxCheckpointCount && !snapshot.IsInherited {
			_ = s.repairSnapshot(ctx, snapshot, damage.Name) // The leader repairs it too, so only the record has the outcome.
		}
		readVersion := snapshot.Version
		if err == nil {
			snapshot, err = s.FindSnapshot(ctx, record, snapshot.Name, 0)
		}
		switch {
		case err != nil:
			return Snapshot{}, fmt.Errorf("a snapshot of VM %s is not verified: %w", record.Spec.Name, err)
		case snapshot.Version != readVersion:
		case damage.IsLost:
			return Snapshot{}, fmt.Errorf("snapshot %s of VM %s cannot be restored: %w; delete the snapshot, or use another name", snapshot.Name, record.Spec.Name, damage.toError())
		default:
			return Snapshot{}, fmt.Errorf("snapshot %s of VM %s is unchanged, and may be intact: %w", snapshot.Name, record.Spec.Name, damage.toError())
		}
	}
}

// findLastingDamage reports damage only if two reads find some, and a loss only if both find one.
func (s *Service) findLastingDamage(ctx context.Context, vm ids.VMID, manifestName string) (objectDamage, error) {
	first, err := s.findDamage(ctx, vm, manifestName)
	if err != nil || first.Name == "" {
		return first, err
	} else if err := workqueue.Sleep(ctx, rereadDelay); err != nil {
		return objectDamage{}, err
	}
	second, err := s.findDamage(ctx, vm, manifestName)
	second.IsLost = second.IsLost && first.IsLost
	return second, err
}

func (s *Service) findDamage(ctx context.Context, vm ids.VMID, manifestName string) (objectDamage, error) {
	host := s.chooseLocalCopyHost(vm)
	damage, err := liveness.CallUntilFailure(ctx, s.Liveness, findDamageMethod, host, manifestName)
	if err != nil && host != s.Transport.GetHost() {
		return s.handleFindDamage(ctx, 0, manifestName) // That host may have failed.
	}
	return damage, err
}

// handleFindDamage yields the link to migrations. The fetch rate does not apply, because a caller waits.
func (s *Service) handleFindDamage(ctx context.Context, _ ids.HostID, manifestName string) (objectDamage, error) {
	_, err := s.handleVerify(objectstore.WithoutFetchRate(ctx), 0, manifestName)
	if !objectstore.MayObjectBeLost(err) {
		return objectDamage{}, err
	}
	damage := objectDamage{Name: manifestName, IsLost: objectstore.IsObjectLost(err)}
	if failed, ok := errors.AsType[*checkpoint.ObjectError](err); ok {
		damage.Name = failed.Name
	}
	return damage, nil
}
