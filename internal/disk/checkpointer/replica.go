package checkpointer

import (
	"context"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
)

// Replica is the local replica of one disk under a replication protocol. It must be safe for concurrent use.
type Replica interface {
	// GetRecord returns the latest committed record that the host has seen, and ObserveRecord takes one. Neither blocks.
	GetRecord() diskrecord.Record
	ObserveRecord(record diskrecord.Record)
	// EstimateBytesAfter returns roughly an upper bound on the data that was written after stamp.
	EstimateBytesAfter(stamp diskrecord.Stamp) int64
	// HasWorkingUploader reports whether one of hosts answers that its replica can upload.
	HasWorkingUploader(ctx context.Context, hosts []ids.HostID) bool
	// OpenSource takes the result of a linearizable read. It returns replicastore.ErrIncomplete if the replica cannot upload.
	OpenSource(ctx context.Context, record diskrecord.Record) (Source, Content, error)
	// OpenCheckpointAfterRecovery is Disk.OpenCheckpoint for suspended checkpoints, which may belong to another history.
	OpenCheckpointAfterRecovery(ctx context.Context, checkpoints diskrecord.Checkpoints, priority objectstore.Priority) (*checkpoint.Reader, error)
}

// Content describes the blocks of a Source.
type Content struct {
	// Backing is the stamp up to which the replica may lack writes, or zero if it has all.
	Backing diskrecord.Stamp
	// LiveBytes is the size of the blocks that have data.
	LiveBytes int64
}

// Source supplies the blocks of one upload. One goroutine calls its methods, in the order of their declaration.
type Source interface {
	// PrepareUpload takes the manifest that the upload extends, or the zero one, and returns the size of the disk.
	PrepareUpload(ctx context.Context, parent checkpoint.Manifest) (sizeBytes int64, err error)
	// PinChanges begins a pass. The pinned state must not precede the latest checkpoint.
	PinChanges(ctx context.Context, plan checkpoint.Plan) (*replicastore.Pin, error)
	// ConfirmLoss takes pinned blocks of one extent that are not intact, and reports whether no repair can restore any of them.
	ConfirmLoss(ctx context.Context, blocks []replicastore.Block) bool
	// IsImporting reports whether the state of the last pin, which has stamp, may have only a part of an import.
	IsImporting(ctx context.Context, stamp diskrecord.Stamp) (bool, error)
	// ConfirmState returns nil if that state had every acknowledged write at its pin, and no takeover can discard a part of it.
	ConfirmState(ctx context.Context, stamp diskrecord.Stamp) error
}

// ReplicaState describes a local replica that its record lists.
type ReplicaState struct {
	Disk   *Disk
	Record diskrecord.Record
	// StartTime is when the host last prepared or loaded the replica.
	StartTime time.Time
	// IsCurrent reports that the replica receives the writes, and has all those after the latest checkpoint.
	IsCurrent bool
	// MayBeRolledBack reports that nothing has yet confirmed the replica since it was loaded.
	MayBeRolledBack bool
	// IsBacked reports that it lacks writes up to that checkpoint. AbsentBytes is the size of the extents that they may concern.
	IsBacked    bool
	AbsentBytes int64
	// FetchFailure is nil unless the fetch of those writes fails.
	FetchFailure *Failure
}
