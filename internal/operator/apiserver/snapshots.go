package apiserver

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/backup"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/vmhead"
)

// ParseSnapshotSchedule returns the schedule that the cluster stores for message, which may be nil.
func ParseSnapshotSchedule(message *evacv1.SnapshotSchedule) vmrecord.SnapshotSchedule {
	return vmrecord.SnapshotSchedule{Interval: message.GetInterval().AsDuration(), KeepCount: int(message.GetKeepCount())}.ApplyDefaults()
}

// ConvertSnapshotSchedule is the inverse of ParseSnapshotSchedule.
func ConvertSnapshotSchedule(schedule vmrecord.SnapshotSchedule) *evacv1.SnapshotSchedule {
	if schedule == (vmrecord.SnapshotSchedule{}) {
		return nil
	}
	return &evacv1.SnapshotSchedule{Interval: durationpb.New(schedule.Interval), KeepCount: int32(schedule.KeepCount)}
}

// validateSchedulable refuses a schedule that would silently take no snapshot.
func (s *Server) validateSchedulable(ctx context.Context, spec vmrecord.Spec) (err error) {
	if spec.SnapshotSchedule.Interval != 0 {
		_, err = s.Objects.RequireStore(ctx)
	}
	return err
}

var snapshotStates = map[vmhead.Verification]evacv1.SnapshotState{
	vmhead.Unverified: evacv1.SnapshotState_SNAPSHOT_STATE_UNVERIFIED,
	vmhead.Verified:   evacv1.SnapshotState_SNAPSHOT_STATE_VERIFIED,
	vmhead.Damaged:    evacv1.SnapshotState_SNAPSHOT_STATE_DAMAGED,
}

func convertSnapshot(snapshot backup.Snapshot) *evacv1.Snapshot {
	return &evacv1.Snapshot{
		Name: snapshot.Name, Version: snapshot.Version, Time: timestamppb.New(snapshot.Time), StoredBytes: snapshot.StoredBytes,
		State: snapshotStates[snapshot.Verification], Inherited: snapshot.IsInherited,
	}
}

// CreateSnapshot implements the API call of the same name.
func (s *Server) CreateSnapshot(ctx context.Context, request *evacv1.CreateSnapshotRequest) (*evacv1.CreateSnapshotResponse, error) {
	if err := vmrecord.ValidateName("snapshot", request.Snapshot); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	} else if strings.HasPrefix(request.Snapshot, backup.ScheduledPrefix) {
		return nil, newError(connect.CodeInvalidArgument, "snapshot %s: names that start with %s belong to the schedule, which deletes them", request.Snapshot, backup.ScheduledPrefix)
	}
	entry, err := s.readTargetVM(ctx, request.Name, request.VmId)
	if err != nil {
		return nil, err
	}
	snapshot, err := s.Backups.CreateSnapshot(ctx, entry.Record, request.Snapshot)
	return &evacv1.CreateSnapshotResponse{Snapshot: convertSnapshot(snapshot)}, err
}

// ListSnapshots implements the API call of the same name.
func (s *Server) ListSnapshots(ctx context.Context, request *evacv1.ListSnapshotsRequest) (*evacv1.ListSnapshotsResponse, error) {
	entry, err := s.findVM(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	snapshots, err := s.Backups.ListSnapshots(ctx, entry.Record)
	s.Backups.LoadVerifications(ctx, snapshots)
	response := &evacv1.ListSnapshotsResponse{VmId: entry.Record.ID.String()}
	for _, snapshot := range snapshots {
		s.observations.observeChange(getSnapshotCreation(entry.Record.ID, snapshot))
		response.Snapshots = append(response.Snapshots, convertSnapshot(snapshot))
	}
	return response, err
}

type snapshotRequest interface {
	GetName() string
	GetVmId() string
	GetSnapshot() string
	GetVersion() uint64
}

// findTargetSnapshot resolves the request of a call that destroys data. A version identifies only the content: a later
// snapshot of an unchanged disk has the same. If isStrict, such a snapshot is refused too.
func (s *Server) findTargetSnapshot(ctx context.Context, request snapshotRequest, isStrict bool) (entry catalog.Entry, snapshot backup.Snapshot, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if entry, err = s.findVMToErase(ctx, request.GetName(), request.GetVmId()); err == nil {
		snapshot, err = s.Backups.FindSnapshot(ctx, entry.Record, request.GetSnapshot(), request.GetVersion())
	}
	if err == nil && request.GetVersion() == 0 {
		err = getArrival(ctx).validateDelay()
	}
	if err == nil && (isStrict || request.GetVersion() == 0) && s.mayPrecedeChange(ctx, getSnapshotCreation(entry.Record.ID, snapshot)) {
		s.observations.observeChange(getLatestChange(entry.Record)) // The repetition of a restore needs both.
		err = newRefusal(connect.CodeUnavailable, client.RefusalDelayed, "snapshot %s may have been taken after the request was sent, so it was not executed; repeat it", snapshot.Name)
	}
	return entry, snapshot, err
}

// RestoreSnapshot implements the API call of the same name.
func (s *Server) RestoreSnapshot(ctx context.Context, request *evacv1.RestoreSnapshotRequest) (*evacv1.RestoreSnapshotResponse, error) {
	entry, snapshot, err := s.findTargetSnapshot(ctx, request, false)
	if err == nil {
		entry.Record, err = s.Backups.RestoreSnapshot(ctx, entry, snapshot, s.requireRevision(ctx, request.Revision))
	}
	if _, isRunning := errors.AsType[backup.NotStoppedError](err); isRunning {
		return nil, newRefusal(connect.CodeFailedPrecondition, client.RefusalNotStopped, "%w", err)
	} else if err != nil {
		return nil, err
	}
	return &evacv1.RestoreSnapshotResponse{Vm: s.convertAndPublish(ctx, entry)}, nil
}

// DeleteSnapshot implements the API call of the same name.
func (s *Server) DeleteSnapshot(ctx context.Context, request *evacv1.DeleteSnapshotRequest) (*evacv1.DeleteSnapshotResponse, error) {
	entry, snapshot, err := s.findTargetSnapshot(ctx, request, true)
	if err != nil {
		return nil, err
	}
	return &evacv1.DeleteSnapshotResponse{}, s.Backups.DeleteSnapshot(ctx, entry.Record.ID, snapshot)
}

func (s *Server) openSnapshot(ctx context.Context, vmName, vmID, snapshotName string) (_ *checkpoint.Reader, release func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	entry, err := s.findTargetVM(ctx, vmName, vmID)
	if err != nil {
		return nil, nil, err
	}
	snapshot, err := s.Backups.FindSnapshot(ctx, entry.Record, snapshotName, 0)
	if err != nil {
		return nil, nil, err
	}
	return s.Backups.OpenSnapshot(ctx, snapshot)
}

func (s *Server) exportSnapshot(ctx context.Context, request *evacv1.ExportDiskRequest, stream *connect.ServerStream[evacv1.ExportDiskResponse]) error {
	reader, release, err := s.openSnapshot(ctx, request.Name, request.VmId, request.Snapshot)
	if err != nil {
		return err
	}
	defer release()
	ranges, err := backup.ListDataRanges(ctx, reader)
	if err == nil {
		err = sendRanges(ctx, reader, ranges, reader.Manifest.SizeBytes, stream)
	}
	if err != nil {
		return fmt.Errorf("export snapshot %s of VM %s: %w", request.Snapshot, request.Name, err)
	}
	return nil
}
