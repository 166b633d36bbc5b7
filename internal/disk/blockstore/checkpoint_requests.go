package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// maxRequestRoundCount bounds how often PinCheckpoint asks each replica.
const maxRequestRoundCount = 5

// ErrNoObjectStore reports that the cluster has no object store, or that this host does not know it yet.
var ErrNoObjectStore = wire.NewError("blockstore.no_object_store", "the cluster has no object store")

// checkpointMethod returns the version of a checkpoint with every write that was acknowledged before the call.
var checkpointMethod = transport.Method[ids.VMID, uint64]{Name: "disk.v2.checkpoint", Class: linksched.ClassControl}

func (s *Store) handleCheckpoint(ctx context.Context, _ ids.HostID, disk ids.VMID) (uint64, error) {
	worker := s.getWorker(disk)
	if worker == nil {
		return 0, fmt.Errorf("disk %s: %w", disk, replicastore.ErrNotFound)
	} else if s.getObjectStore() == nil {
		return 0, ErrNoObjectStore
	}
	uploaded, _, err := worker.uploadCheckpoint(ctx, true)
	if err == nil { // The checkpoint may share a lost object with its predecessors.
		err = worker.confirmBacking(ctx)
	}
	return uploaded.Version, err
}

// PinCheckpoint pins the disk as of one batch, which is not before the last one that was acknowledged before the
// call. It waits for the upload. If the pin id exists, it returns that checkpoint.
func (s *Store) PinCheckpoint(ctx context.Context, disk ids.VMID, id string) (diskrecord.Checkpoint, error) {
	return s.requestCheckpoint(ctx, disk, id, func(version uint64) (diskrecord.Checkpoint, error) { return s.addPin(ctx, disk, id, version) })
}

// UploadCheckpoint returns a committed checkpoint with every write that was acknowledged before the call.
func (s *Store) UploadCheckpoint(ctx context.Context, disk ids.VMID) (diskrecord.Checkpoint, error) {
	return s.requestCheckpoint(ctx, disk, "", func(uint64) (diskrecord.Checkpoint, error) {
		record, err := s.readRecord(ctx, disk)
		return record.Checkpoints.Latest, err
	})
}

// requestCheckpoint returns the checkpoint of pinID if that exists, and otherwise what finish makes of an uploaded version.
func (s *Store) requestCheckpoint(ctx context.Context, disk ids.VMID, pinID string, finish func(version uint64) (diskrecord.Checkpoint, error)) (result diskrecord.Checkpoint, err error) {
	if s.getObjectStore() == nil {
		return result, ErrNoObjectStore
	}
	for round := range maxRequestRoundCount {
		var record diskrecord.Record
		if record, err = s.readRecord(ctx, disk); errors.Is(err, multiraft.ErrGroupNotFound) || record.Deleted || record.Lost {
			return result, fmt.Errorf("disk %s: %w", disk, ErrDiskLost)
		}
		if pinned, exists := record.Checkpoints.GetPin(pinID); exists {
			return pinned, nil
		}
		var storeErr error
		for _, host := range s.orderUploaders(disk, record) {
			callCtx, cancel := s.cancelOnSuspicion(ctx, host)
			var version uint64
			version, err = checkpointMethod.Call(callCtx, s.config.Transport, host, disk)
			if cancel(); err == nil {
				result, err = finish(version)
			}
			if err == nil || errors.Is(err, diskrecord.ErrTooManyPins) || errors.Is(err, diskrecord.ErrInvalidCommand) ||
				errors.Is(err, diskrecord.ErrCorruptCheckpoint) || errors.Is(err, diskrecord.ErrPartialCheckpoint) || errors.Is(err, ErrOutdatedRecord) {
				return result, err
			} else if errors.Is(err, objectstore.ErrUnavailable) || errors.Is(err, objectstore.ErrThrottled) {
				storeErr = err
			}
		}
		// The damage of one replica is not the cause if only the store has stopped another.
		if err = cmp.Or(storeErr, err); workqueue.Sleep(ctx, workerRetryInterval<<round) != nil {
			break
		}
	}
	return result, fmt.Errorf("upload a checkpoint of disk %s: %w", disk, err)
}

// HasLostObjects reports whether the committed record of disk has lost an object that no full replica can replace.
func (s *Store) HasLostObjects(ctx context.Context, disk ids.VMID) bool {
	record, err := s.readRecord(ctx, disk)
	return err == nil && hasLostObjects(record)
}

// IsObjectOfBlockLost is HasLostObjects for an object that a fetch of the block at offset needs.
func (s *Store) IsObjectOfBlockLost(ctx context.Context, disk ids.VMID, offset int64) bool {
	record, err := s.readRecord(ctx, disk)
	if err != nil || !hasLostObjects(record) || !s.HasObjectStore() {
		return false
	}
	reader, err := checkpoint.Open(ctx, s.getObjectStore(), record.Checkpoints.Latest.Manifest, objectstore.FixedPriority(linksched.ClassGuestIO))
	if err == nil {
		_, err = reader.ReadExtents(ctx, offset/extentBytes, offset/extentBytes+1)
	}
	return isObjectLost(err)
}

// ValidateNotLost returns ErrDiskLost if the committed record of disk says so.
func (s *Store) ValidateNotLost(ctx context.Context, disk ids.VMID) error {
	record, err := s.readRecord(ctx, disk)
	if err == nil && record.Lost {
		return fmt.Errorf("disk %s: %w; see evac status", disk, ErrDiskLost)
	}
	return err
}

func hasLostObjects(record diskrecord.Record) bool {
	return !record.Lost && record.Checkpoints.NeedsRewrite && !record.Checkpoints.IsSuspended() && len(record.ListFullHosts()) == 0
}

// IsBlank reports whether a complete replica of disk, whose record is given, confirms that no block has data.
func (s *Store) IsBlank(ctx context.Context, disk ids.VMID, record diskrecord.Record) bool {
	return slices.ContainsFunc(s.orderUploaders(disk, record), func(host ids.HostID) bool {
		for summary, err := range s.fetchSummaries(ctx, host, disk, 0, (record.SizeBytes+extentBytes-1)/extentBytes, diskrecord.Stamp{}) {
			if err != nil || !canServeReads(summary.Status, record.Acknowledged) {
				return false
			}
			for _, extent := range summary.Extents {
				if !extent.IsZero() {
					return false
				}
			}
		}
		return true
	})
}

// PinLatestCheckpoint is PinCheckpoint without an upload. It returns diskrecord.ErrNoCheckpoint if there is none.
func (s *Store) PinLatestCheckpoint(ctx context.Context, disk ids.VMID, id string) (diskrecord.Checkpoint, error) {
	return s.addPin(ctx, disk, id, 0)
}

func (s *Store) addPin(ctx context.Context, disk ids.VMID, id string, minVersion uint64) (diskrecord.Checkpoint, error) {
	command := diskrecord.AddPin(id, minVersion)
	command.PinTime = time.Now()
	record, err := s.proposeCommand(ctx, disk, command)
	pinned, _ := record.Checkpoints.GetPin(id)
	return pinned, err
}

// UnpinCheckpoint commits the deletion of the objects that only the pin id keeps. It is idempotent.
func (s *Store) UnpinCheckpoint(ctx context.Context, disk ids.VMID, id string) error {
	_, err := s.proposeCommand(ctx, disk, diskrecord.RemovePin(id))
	return err
}

// CloneDisk is CreateDisk for a disk that starts with the content of origin, followed by zeros. It copies no block:
// the replicas are backed. The caller keeps the objects of origin for as long as a checkpoint of the disk IsCloned.
func (s *Store) CloneDisk(ctx context.Context, disk ids.VMID, sizeBytes int64, origin checkpoint.Manifest, hosts []ids.HostID, voters ...ids.HostID) error {
	store := s.getObjectStore()
	if store == nil {
		return ErrNoObjectStore
	} else if origin.SizeBytes <= 0 || origin.SizeBytes > sizeBytes {
		return fmt.Errorf("an origin of %d bytes does not fit a disk of %d: %w", origin.SizeBytes, sizeBytes, ErrInvalidArgument)
	}
	manifest, writer := origin.Inherit(sizeBytes), checkpoint.NewWriter(ctx, checkpoint.Destination{
		Store: store, Prefix: checkpoint.GetDiskPrefix(disk), Version: 1, Priority: objectstore.FixedPriority(linksched.ClassGuestIO),
	})
	defer writer.Abort()
	manifest.Time = time.Now()
	name, err := writer.PutManifest(manifest)
	if err != nil {
		return fmt.Errorf("store the first manifest of disk %s: %w", disk, err)
	}
	first := manifest.Describe(name)
	first.Time = time.Now()
	return s.createDisk(ctx, disk, diskrecord.NewClonedRecord(sizeBytes, hosts, first), origin.SizeBytes, voters)
}
