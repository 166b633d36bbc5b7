// Package diskservice is the interface between an agent and its disk protocol. There are two implementations: that of
// package blockstore, which agents use, and the log of package diskprotocol, which is to replace it.
package diskservice

import (
	"context"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/disk/blockstore"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/replicaserver"
	"evac/internal/vm/driver"
)

// Service is the disk service of one host. The methods of blockstore.Store describe those of its parts.
type Service interface {
	Disks
	Storage
	Checkpoints
	Recovery
	Close() error
}

// Disks creates, attaches and deletes disks.
type Disks interface {
	CreateDisk(ctx context.Context, disk ids.VMID, sizeBytes int64, hosts []ids.HostID, voters ...ids.HostID) error
	GrowDisk(ctx context.Context, disk ids.VMID, sizeBytes int64, confirmGrowth func() error) error
	DeleteDisk(ctx context.Context, disk ids.VMID) error
	Attach(disk ids.VMID, sizeBytes int64, epoch ids.Epoch) Device
	// AttachAfterHandoff is Attach with the result of the previous device's Suspend, or the zero value.
	AttachAfterHandoff(disk ids.VMID, sizeBytes int64, epoch ids.Epoch, handoff diskrecord.Handoff) MovableDevice
	AttachForImport(disk ids.VMID, sizeBytes int64, epoch ids.Epoch) Device
	ValidateNotLost(ctx context.Context, disk ids.VMID) error
	ListStalls() []diskclient.Stall
}

// Device is an attached disk.
type Device interface {
	driver.BlockDevice
	WaitUntilReady(ctx context.Context) error
	ListAllocatedRanges(ctx context.Context, offset, length int64) ([]diskclient.Range, error)
	FinishImport(ctx context.Context) error
	Failed() <-chan struct{}
	Err() error
	Close()
}

// MovableDevice is the device of a guest that can migrate; see diskclient.Device.
type MovableDevice interface {
	Device
	Suspend() diskrecord.Handoff
	Resume()
}

// Storage describes the replicas of the local host, and shares their capacity.
type Storage interface {
	GetUsage() replicaserver.Usage
	GetSyncLatency() time.Duration
	ReserveSpace(bytes int64) (release func(), err error)
	GetDemandSignal() workqueue.Signal
	ListLastCopies(revokedHosts []ids.HostID) []diskrisk.Disk
	EstimateLastCopyTime(disks []diskrisk.Disk) (uplinkTime, completionTime time.Duration)
	ExpectReturn()
}

// Checkpoints copies disks to and from the object store.
type Checkpoints interface {
	HasObjectStore() bool
	GetCheckpointUsage() checkpointer.Usage
	CloneDisk(ctx context.Context, disk ids.VMID, sizeBytes int64, origin checkpoint.Manifest, hosts []ids.HostID, voters ...ids.HostID) error
	UploadCheckpoint(ctx context.Context, disk ids.VMID) (diskrecord.Checkpoint, error)
	PinCheckpoint(ctx context.Context, disk ids.VMID, id string) (diskrecord.Checkpoint, error)
	PinLatestCheckpoint(ctx context.Context, disk ids.VMID, id string) (diskrecord.Checkpoint, error)
	UnpinCheckpoint(ctx context.Context, disk ids.VMID, id string) error
	ValidateHistory(ctx context.Context, disk ids.VMID) error
	ValidateRecoveryFinished(ctx context.Context, disk ids.VMID) error
	IsBlank(ctx context.Context, disk ids.VMID, record diskrecord.Record) bool
	HasLostObjects(ctx context.Context, disk ids.VMID) bool
	IsObjectOfBlockLost(ctx context.Context, disk ids.VMID, offset int64) bool
}

// Recovery is the disks' part of a forced recovery; see recovery.Disks.
type Recovery interface {
	SurveyCopies(ctx context.Context, disk ids.VMID, agents []ids.HostID) diskcopy.Survey
	RebuildGroup(ctx context.Context, disk ids.VMID, agents, voters []ids.HostID, selection diskcopy.Selection) error
	CommitSelection(ctx context.Context, disk ids.VMID, selection diskcopy.Selection) error
	RestoreReplica(ctx context.Context, disk ids.VMID, selection diskcopy.Selection) error
	ResumeDisk(ctx context.Context, disk ids.VMID, acceptsRecord bool) error
	DeleteFork(ctx context.Context, disk ids.VMID, host ids.HostID) error
}

// Open starts the service of one host. All hosts of a cluster must have the same usesLog. The first start with it
// converts the existing disks, so every host must have stopped before, and none may start without it again.
func Open(config Config, usesLog bool) (Service, error) {
	if usesLog {
		return openLogService(config)
	}
	store, err := blockstore.Open(blockstore.Config(config))
	return StoreService{store}, err
}

// StoreService adapts package blockstore.
type StoreService struct{ *blockstore.Store }

func (s StoreService) GetUsage() replicaserver.Usage { return replicaserver.Usage(s.Store.GetUsage()) }

func (s StoreService) Attach(disk ids.VMID, sizeBytes int64, epoch ids.Epoch) Device {
	return s.Store.Attach(disk, sizeBytes, epoch)
}

// AttachAfterHandoff ignores handoff, because every attachment of package blockstore is a takeover.
func (s StoreService) AttachAfterHandoff(disk ids.VMID, sizeBytes int64, epoch ids.Epoch, _ diskrecord.Handoff) MovableDevice {
	return storeDevice{s.Attach(disk, sizeBytes, epoch)}
}

// storeDevice keeps running during a migration.
type storeDevice struct{ Device }

func (storeDevice) Suspend() diskrecord.Handoff { return diskrecord.Handoff{} }
func (storeDevice) Resume()                     {}

func (s StoreService) AttachForImport(disk ids.VMID, sizeBytes int64, epoch ids.Epoch) Device {
	return s.Store.AttachForImport(disk, sizeBytes, epoch)
}
