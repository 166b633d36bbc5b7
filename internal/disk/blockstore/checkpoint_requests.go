package blockstore

import (
	"context"
	"errors"
	"fmt"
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

const (
	// maxRequestRoundCount bounds how often PinCheckpoint asks each replica.
	maxRequestRoundCount = 5
	// objectDeletionTimeout is how long the objects of a deleted disk wait for the store.
	objectDeletionTimeout = 24 * time.Hour
)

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
func (s *Store) PinCheckpoint(ctx context.Context, disk ids.VMID, id string) (pinned diskrecord.Checkpoint, err error) {
	if s.getObjectStore() == nil {
		return pinned, ErrNoObjectStore
	}
	for round := range maxRequestRoundCount {
		var record diskrecord.Record
		if record, err = s.readRecord(ctx, disk); errors.Is(err, multiraft.ErrGroupNotFound) || record.Deleted || record.Lost {
			return pinned, fmt.Errorf("disk %s: %w", disk, ErrDiskLost)
		}
		if pinned, exists := record.Checkpoints.GetPin(id); exists {
			return pinned, nil
		}
		for _, host := range s.orderUploaders(disk, record) {
			callCtx, cancel := s.cancelOnSuspicion(ctx, host)
			var version uint64
			version, err = checkpointMethod.Call(callCtx, s.config.Transport, host, disk)
			if cancel(); err == nil {
				pinned, err = s.addPin(ctx, disk, id, version)
			}
			if err == nil || errors.Is(err, diskrecord.ErrTooManyPins) || errors.Is(err, diskrecord.ErrInvalidCommand) || errors.Is(err, diskrecord.ErrCorruptCheckpoint) {
				return pinned, err
			}
		}
		if workqueue.Sleep(ctx, workerRetryInterval<<round) != nil {
			break
		}
	}
	return pinned, fmt.Errorf("upload a checkpoint of disk %s: %w", disk, err)
}

// PinLatestCheckpoint is PinCheckpoint without an upload. It returns diskrecord.ErrNoCheckpoint if there is none.
func (s *Store) PinLatestCheckpoint(ctx context.Context, disk ids.VMID, id string) (diskrecord.Checkpoint, error) {
	return s.addPin(ctx, disk, id, 0)
}

func (s *Store) addPin(ctx context.Context, disk ids.VMID, id string, minVersion uint64) (diskrecord.Checkpoint, error) {
	record, err := s.proposeCommand(ctx, disk, diskrecord.AddPin(id, minVersion))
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
	name, err := writer.PutManifest(manifest)
	if err != nil {
		return fmt.Errorf("store the first manifest of disk %s: %w", disk, err)
	}
	first := manifest.Describe(name)
	first.Time = time.Now()
	return s.createDisk(ctx, disk, diskrecord.NewClonedRecord(sizeBytes, hosts, first), origin.SizeBytes, voters)
}

// deleteObjects deletes, in the background, the objects of a deleted disk that none of its pins keeps.
func (s *Store) deleteObjects(disk ids.VMID, record diskrecord.Record) {
	store := s.getObjectStore()
	if store == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startGoroutineLocked(func() {
		ctx, cancel := context.WithTimeout(s.ctx, objectDeletionTimeout)
		defer cancel()
		for retry := (backoff{}); workqueue.Sleep(ctx, retry.delay) == nil; retry = retry.extend(minObjectBackoff, maxBackoff) {
			names, err := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(disk))
			if err == nil && (&checkpoint.Collector{Disk: disk}).CollectGarbage(ctx, store, record, names) == nil {
				return
			}
		}
	})
}
