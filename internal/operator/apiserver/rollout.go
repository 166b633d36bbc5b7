package apiserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/backup"
	"evac/internal/control/provision"
	"evac/internal/control/rolloutstep"
)

func convertRollout(record vmrecord.Record) *evacv1.Rollout {
	rollout := record.Rollout
	if rollout == nil {
		return nil
	}
	converted := &evacv1.Rollout{
		Id: rollout.ID, Undo: rollout.IsUndo, Phase: evacv1.RolloutPhase(rollout.Phase), StartTime: convertOptionalTime(rollout.StartTime),
		Image: rollout.Image, FormerImage: rollout.FormerSpec.Image, Snapshot: rollout.Snapshot, Failure: rollout.Failure,
		UpdateTime: convertOptionalTime(rollout.GetUpdateTime()), CanUndo: rollout.CanUndo(),
	}
	if !rollout.IsUndo {
		target := record.GetUndoTarget()
		converted.FormerImage, converted.Snapshot = target.Former.Image, target.Snapshot
	}
	return converted
}

func convertPendingUpdate(update vmrecord.PendingUpdate) *evacv1.PendingUpdate {
	if update.ID == "" {
		return nil
	}
	return &evacv1.PendingUpdate{Id: update.ID, StartTime: convertOptionalTime(update.StartTime), Abandoned: update.IsAbandoned, WithoutRollout: update.HasNoRollout}
}

// newRolloutSnapshotName returns a name that no snapshot of an earlier content has.
func newRolloutSnapshotName() string {
	return "rollout-" + time.Now().UTC().Format(backup.TimeLayout) + "-" + strings.ToLower(rand.Text()[:6])
}

// DrainVM implements the API call of the same name.
func (s *Server) DrainVM(ctx context.Context, request *evacv1.DrainVMRequest) (*evacv1.DrainVMResponse, error) {
	timeout := request.Timeout.AsDuration()
	entry, err := s.findTargetVM(ctx, request.Name, request.VmId)
	if err = cmp.Or(vmrecord.ValidateDrainTimeout(timeout), err); err != nil {
		return nil, err
	}
	precondition := s.requireRevision(ctx, request.Revision)
	if entry.Record, err = s.Provisioner.ChangeRecord(ctx, entry.Record.ID, func(record vmrecord.Record) (vmrecord.Command, error) {
		return vmrecord.BeginDrain(record.Revision, timeout), precondition(record)
	}); err != nil {
		return nil, err
	}
	return &evacv1.DrainVMResponse{Vm: s.convertAndPublish(ctx, entry)}, nil
}

// SetPendingUpdate implements the API call of the same name.
func (s *Server) SetPendingUpdate(ctx context.Context, request *evacv1.SetPendingUpdateRequest) (*evacv1.SetPendingUpdateResponse, error) {
	if err := vmrecord.ValidateName("rollout_id", request.RolloutId); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	entry, err := s.findTargetVM(ctx, request.Name, request.VmId)
	if err != nil {
		return nil, err
	}
	update := vmrecord.PendingUpdate{ID: request.RolloutId, IsAbandoned: request.Abandoned, HasNoRollout: request.WithoutRollout}
	var rolloutTime time.Time
	if request.RolloutStartTime != nil {
		rolloutTime = request.RolloutStartTime.AsTime()
	}
	record, err := vmrecord.Type.Propose(ctx, s.Groups, entry.Record.ID, vmrecord.SetPendingUpdate(update, rolloutTime))
	if err != nil {
		return nil, err
	}
	s.publishRecord(ctx, record)
	return &evacv1.SetPendingUpdateResponse{}, nil
}

// BeginRollout implements the API call of the same name.
func (s *Server) BeginRollout(ctx context.Context, request *evacv1.BeginRolloutRequest) (*evacv1.BeginRolloutResponse, error) {
	if err := vmrecord.ValidateName("rollout_id", request.RolloutId); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	spec, err := s.parseSpec(ctx, request.Spec)
	if err = cmp.Or(err, vmrecord.ValidateDrainTimeout(request.DrainTimeout.AsDuration())); err != nil {
		return nil, err
	}
	entry, precondition, err := s.readRolloutTarget(ctx, spec.Name, request.VmId, request.Revision)
	if err != nil {
		return nil, err
	}
	current, rollout := entry.Record.GetDesiredSpec(), vmrecord.Rollout{ID: request.RolloutId, ShouldRun: !request.Stopped, KeepsFailedGuest: request.KeepFailed}
	if spec.Image != current.Image {
		origin, err := s.Provisioner.FindOrigin(ctx, spec)
		if err != nil {
			return nil, err
		}
		current.Image, rollout.Source, rollout.Snapshot = spec.Image, origin.Manifest, newRolloutSnapshotName()
	}
	if err := cmp.Or(current.ValidateUpdate(spec), entry.Record.ValidateNoRollout(), s.validateAddressUpdate(ctx, entry.Record, spec)); err != nil {
		return nil, err
	}
	rollout.Spec = new(spec.WithSlotsOf(entry.Record.Spec))
	rollout.AppliedSpec, rollout.Target = rollout.Spec, entry.Record.GetEarlierChange(rollout.ID)
	former := entry.Record
	if entry.Record, err = s.Provisioner.BeginRollout(ctx, entry, rollout, request.DrainTimeout.AsDuration(), precondition); err != nil {
		return nil, err
	}
	if err := s.confirmPublicAddress(ctx, former, entry.Record, spec); err != nil {
		return nil, fmt.Errorf("the rollout has begun, but the VM may have no public address: %w", err)
	}
	return &evacv1.BeginRolloutResponse{Vm: s.convertAndPublish(ctx, entry)}, nil
}

// readRolloutTarget returns the VM with its current record, and the precondition that no change has followed that record.
func (s *Server) readRolloutTarget(ctx context.Context, name, vmID string, revision uint64) (catalog.Entry, provision.Precondition, error) {
	entry, err := s.findVMToErase(ctx, name, vmID)
	if err == nil {
		entry, err = s.refreshEntry(ctx, entry)
	}
	if err == nil {
		err = s.requireRevision(ctx, revision)(entry.Record)
	}
	return entry, s.requireRevision(ctx, getRevision(entry.Record)), err
}

// UndoRollout implements the API call of the same name.
func (s *Server) UndoRollout(ctx context.Context, request *evacv1.UndoRolloutRequest) (*evacv1.UndoRolloutResponse, error) {
	entry, precondition, err := s.readRolloutTarget(ctx, request.Name, request.VmId, request.Revision)
	if err = cmp.Or(vmrecord.ValidateDrainTimeout(request.DrainTimeout.AsDuration()), err); err != nil {
		return nil, err
	}
	switch rollout := entry.Record.Rollout; {
	case rollout == nil:
		err = newError(connect.CodeFailedPrecondition, "VM %s has had no rollout", request.Name)
	case !rollout.CanUndo():
	case rollout.IsActive(), rollout.Phase == vmrecord.RolloutFailed && rollout.Source != "" && entry.Record.HasUnfinishedImport():
		entry.Record, err = s.Provisioner.ChangeRecord(ctx, entry.Record.ID, func(record vmrecord.Record) (vmrecord.Command, error) {
			return vmrecord.AdvanceRollout(record.Revision, rolloutstep.ChooseRollbackPhase(rollout.Phase), "an operator has canceled it"), precondition(record)
		})
	default:
		entry.Record, err = s.beginUndo(ctx, entry, request.DrainTimeout.AsDuration(), precondition)
	}
	if err != nil {
		return nil, err
	}
	return &evacv1.UndoRolloutResponse{Vm: s.convertAndPublish(ctx, entry)}, nil
}

// beginUndo begins a rollout that reverts the changes of the latest one, which has ended.
func (s *Server) beginUndo(ctx context.Context, entry catalog.Entry, drainTimeout time.Duration, precondition provision.Precondition) (vmrecord.Record, error) {
	record, undone := entry.Record, entry.Record.Rollout
	target := record.GetUndoTarget()
	if target == nil {
		return record, newError(connect.CodeFailedPrecondition, "the failed undo of VM %s is from an earlier release, and cannot be repeated; apply the former manifest, and restore a snapshot", record.Spec.Name)
	}
	if image := record.Spec.Image; image != target.Applied.Image && image != target.Former.Image {
		return record, newError(connect.CodeFailedPrecondition, "VM %s has the image %q from an update that a recovery has lost; apply the former manifest, or restore a snapshot", record.Spec.Name, image)
	}
	hasFailedInService := undone.Phase == vmrecord.RolloutFailed && undone.WasRunning
	rollout := vmrecord.Rollout{
		ID: undone.ID, IsUndo: true, UndoneTime: undone.GetUpdateTime(), Spec: new(target.RevertSpec(record.GetDesiredSpec()).WithSlotsOf(record.Spec)), Target: target,
		ShouldRun: record.Intent == vmrecord.IntentRunning || record.IsRestarting || hasFailedInService,
	}
	if target.Snapshot != "" {
		snapshot, err := s.Backups.FindSnapshot(ctx, record, target.Snapshot, 0)
		if err != nil {
			return record, err
		}
		rollout.Source, rollout.Snapshot = snapshot.Manifest, newRolloutSnapshotName()
	}
	return s.Provisioner.BeginRollout(ctx, entry, rollout, drainTimeout, precondition)
}
