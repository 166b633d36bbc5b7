package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/vmhead"
)

// This file takes the scheduled snapshots, and deletes each once enough later ones are verified.

// applySchedule skips a VM that does not run, whose equal snapshots would displace all earlier ones.
func (s *Service) applySchedule(ctx context.Context, record vmrecord.Record, state *leaderState) error {
	schedule := record.Spec.SnapshotSchedule
	dueTime := time.Now().UTC().Truncate(schedule.Interval)
	if schedule.Interval == 0 || !record.Booted || state.snapshotTime.Equal(dueTime) && state.schedule == schedule {
		return state.scheduleResult.recordResult(nil)
	}
	// A former leader must not delete snapshots under an outdated schedule.
	current, err := vmrecord.Type.Read(ctx, s.Provisioner.Groups, record.ID)
	if err != nil || current.Spec.SnapshotSchedule != schedule || !current.Booted {
		return err
	}
	if err := s.takeScheduledSnapshot(ctx, current, ScheduledPrefix+dueTime.Format(TimeLayout)); err != nil {
		s.Logger.Warn("a scheduled snapshot failed and will be repeated", "vm", record.Spec.Name, "error", err)
		return state.scheduleResult.recordResult(fmt.Errorf("take a scheduled snapshot of VM %s: %w", record.Spec.Name, err))
	}
	state.snapshotTime, state.schedule = dueTime, schedule
	return state.scheduleResult.recordResult(nil)
}

// takeScheduledSnapshot deletes an earlier one only if the limit of the disk's pins prevents the creation.
func (s *Service) takeScheduledSnapshot(ctx context.Context, record vmrecord.Record, name string) error {
	err := s.takeSnapshot(ctx, record, name, s.Provisioner.Disks.PinCheckpoint)
	if errors.Is(err, diskrecord.ErrTooManyPins) {
		if err = s.deleteScheduledSnapshots(ctx, record, selectDisplacedSnapshots); err == nil {
			err = s.takeSnapshot(ctx, record, name, s.Provisioner.Disks.PinCheckpoint)
		}
	}
	return err
}

// pruneSnapshots makes no request unless snapshots, which the local replicas list, has an expired one.
func (s *Service) pruneSnapshots(ctx context.Context, record vmrecord.Record, state *leaderState, snapshots []Snapshot) {
	var err error
	if schedule := record.Spec.SnapshotSchedule; schedule.Interval != 0 && record.Booted {
		snapshots = selectScheduledSnapshots(snapshots)
		for index, snapshot := range snapshots {
			if tracked := state.verification.snapshots[snapshot.getKey()]; tracked != nil {
				snapshots[index].Verification = tracked.stored
			}
		}
		if len(selectExpiredSnapshots(snapshots, schedule.KeepCount)) > 0 {
			err = s.deleteScheduledSnapshots(ctx, record, selectExpiredSnapshots)
		}
	}
	if err != nil {
		err = fmt.Errorf("delete the expired snapshots of VM %s: %w", record.Spec.Name, err)
	}
	_ = state.pruneResult.recordResult(err)
}

func selectScheduledSnapshots(snapshots []Snapshot) []Snapshot {
	return slices.DeleteFunc(slices.Clone(snapshots), func(snapshot Snapshot) bool { return !strings.HasPrefix(snapshot.Name, ScheduledPrefix) })
}

// selectExpiredSnapshots returns those of scheduled, oldest first, that keepCount verified ones follow.
func selectExpiredSnapshots(scheduled []Snapshot, keepCount int) []Snapshot {
	for index, snapshot := range slices.Backward(scheduled) {
		if snapshot.Verification == vmhead.Verified {
			if keepCount--; keepCount == 0 {
				return scheduled[:index]
			}
		}
	}
	return nil
}

// selectDisplacedSnapshots returns the one of scheduled, oldest first, whose pin the next snapshot needs. There is none
// unless scheduled has at least keepCount. A damaged one goes first, and a verified one last.
func selectDisplacedSnapshots(scheduled []Snapshot, keepCount int) []Snapshot {
	for _, verification := range []vmhead.Verification{vmhead.Damaged, vmhead.Unverified, vmhead.Verified} {
		index := slices.IndexFunc(scheduled, func(snapshot Snapshot) bool { return snapshot.Verification == verification })
		if index >= 0 && len(scheduled) >= keepCount {
			return scheduled[index : index+1]
		}
	}
	return nil
}

// deleteScheduledSnapshots deletes what selectDeletions returns for the committed ones, unless the VM has meanwhile
// stopped, perhaps to restore one, or has another schedule.
func (s *Service) deleteScheduledSnapshots(ctx context.Context, record vmrecord.Record, selectDeletions func(scheduled []Snapshot, keepCount int) []Snapshot) error {
	schedule := record.Spec.SnapshotSchedule
	current, err := vmrecord.Type.Read(ctx, s.Provisioner.Groups, record.ID)
	if err != nil || current.Intent != vmrecord.IntentRunning || current.Spec.SnapshotSchedule != schedule {
		return err
	}
	snapshots, err := s.ListSnapshots(ctx, record)
	if err == nil {
		err = s.loadVerifications(ctx, snapshots)
	}
	for _, snapshot := range selectDeletions(selectScheduledSnapshots(snapshots), schedule.KeepCount) {
		if err == nil {
			err = s.DeleteSnapshot(ctx, record.ID, snapshot)
		}
	}
	return err
}
