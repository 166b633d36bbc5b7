package blockstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

// This file executes the decision of package recovery about a disk.

// RebuildGroup implements recovery.Disks.
func (s *Store) RebuildGroup(ctx context.Context, disk ids.VMID, agents, voters []ids.HostID, selection diskcopy.Selection) error {
	statuses, err := s.fetchAgentStatuses(ctx, disk, selection.RequiredHosts)
	if err != nil {
		return err
	}
	change, err := buildRecoveryChange(disk, selection, statuses, true)
	if err != nil {
		return err
	}
	commands := append(buildCopyReports(statuses), wire.Encode(diskrecord.ApplyRecovery(change)))
	if err := s.config.Groups.ForceRecover(ctx, disk.GetGroup(ids.KindDisk), agents, commands...); !errors.Is(err, multiraft.ErrGroupUnknown) || len(voters) == 0 {
		return err
	}
	var record diskrecord.Record
	if !selection.IsNamed {
		if record, err = s.reconstructRecord(ctx, disk, selection); err != nil {
			return err
		}
	}
	if err := diskrecord.Apply(&record, diskrecord.ApplyRecovery(change)); err != nil {
		return err
	}
	return diskrecord.Type.Recreate(ctx, s.config.Groups, disk, agents, voters, record)
}

// CommitSelection implements recovery.Disks.
func (s *Store) CommitSelection(ctx context.Context, disk ids.VMID, selection diskcopy.Selection) error {
	if record, err := diskrecord.Type.Read(ctx, s.config.Groups, disk); err != nil || record.Recovery.Epoch >= selection.Epoch {
		return err
	}
	statuses, err := s.fetchAgentStatuses(ctx, disk, selection.RequiredHosts)
	if err != nil {
		return err
	}
	change, err := buildRecoveryChange(disk, selection, statuses, false)
	if err == nil {
		_, err = diskrecord.Type.Propose(ctx, s.config.Groups, disk, diskrecord.ApplyRecovery(change))
	}
	return err
}

func buildRecoveryChange(disk ids.VMID, selection diskcopy.Selection, statuses map[ids.HostID]replicastore.Status, isGroupRebuilt bool) (diskrecord.RecoveryChange, error) {
	change := diskrecord.RecoveryChange{
		Epoch: selection.Epoch, Acknowledged: selection.Acknowledged, SizeBytes: selection.SizeBytes, DroppedPins: selection.DroppedPins,
	}
	if isGroupRebuilt || selection.IsNamed {
		// The time keeps the versions after two recoveries from one state apart. The clock of an earlier one may have been ahead.
		change.FirstVersion = max(uint64(max(time.Now().UnixNano(), 0)), selection.LastCheckpointVersion+uint64(time.Second))
	}
	for _, report := range []*diskcopy.Report{selection.Source, selection.Base} {
		if report != nil && report.IsCheckpoint() {
			change.Checkpoint = report.Checkpoint
		}
	}
	if !selection.IsNamed {
		return change, nil
	}
	record, err := buildSourceRecord(disk, selection, statuses)
	change.Replacement = &diskrecord.ReplicaSet{SetVersion: record.SetVersion, Replicas: record.Replicas, FormerHosts: record.FormerHosts, Lost: record.Lost}
	return change, err
}

// buildSourceRecord returns a record that names only the source of selection and its base.
func buildSourceRecord(disk ids.VMID, selection diskcopy.Selection, statuses map[ids.HostID]replicastore.Status) (diskrecord.Record, error) {
	host, status := selection.Source.Host, statuses[selection.Source.Host]
	switch {
	case selection.Source.IsCheckpoint():
		return newLostRecord(selection.SizeBytes, statuses), nil
	case status.Progress.IsBefore(selection.GetEnd()):
		return diskrecord.Record{}, fmt.Errorf("the replica of disk %s on host %s has gone back from %s to %s: %w", disk, host, selection.GetEnd(), status.Progress, replicastore.ErrChanged)
	case !status.Rebuilding:
		return newRecoveredRecord(selection.SizeBytes, statuses, host), nil
	}
	record := newLostRecord(selection.SizeBytes, statuses)
	record.Replicas = append(record.Replicas, diskrecord.Replica{Host: host, JoinVersion: record.SetVersion, HoldsTail: true})
	if base := selection.Base; base != nil && !base.IsCheckpoint() {
		record.FormerHosts = []ids.HostID{base.Host}
	}
	return record, nil
}

// RestoreReplica implements recovery.Disks.
func (s *Store) RestoreReplica(ctx context.Context, disk ids.VMID, selection diskcopy.Selection) (err error) {
	switch source := selection.Source; {
	case source != nil && source.IsCheckpoint():
		err = s.restoreCheckpoint(ctx, disk, *source)
	case selection.IsNamed && selection.Base == nil && len(source.Holes) > 0:
		err = s.restoreFormerImage(ctx, disk, source.Host)
	}
	if err == nil {
		err = s.ForceRecoverDisk(ctx, disk, selection.RequiredHosts...)
	}
	if errors.Is(err, ErrDiskLost) && selection.IsUnused {
		return s.RecoverUnusedDisk(ctx, disk)
	}
	return err
}

// ResumeDisk implements recovery.Disks.
func (s *Store) ResumeDisk(ctx context.Context, disk ids.VMID, acceptsRecord bool) error {
	if err := s.ForceRecoverDisk(ctx, disk); err != nil {
		return err
	} else if acceptsRecord {
		return s.AcceptOutdatedRecord(ctx, disk)
	}
	// A store that does not answer changes nothing: the uploader repeats this check.
	if err := s.ValidateHistory(objectstore.WithoutStallRetries(ctx), disk); errors.Is(err, ErrOutdatedRecord) {
		return err
	}
	return nil
}

// restoreCheckpoint gives the disk a backed replica at source, which is the latest checkpoint of its record. It prefers a
// replica whose writes are all in source.
func (s *Store) restoreCheckpoint(ctx context.Context, disk ids.VMID, source diskcopy.Report) error {
	return repeatOnMismatch(func() error {
		record, err := s.readRecord(ctx, disk)
		if err != nil || len(s.surveyReplicas(ctx, disk, record, diskrecord.Version{}).current) > 0 {
			return err
		}
		statuses, err := s.fetchAgentStatuses(ctx, disk, nil)
		if err != nil {
			return err
		}
		var excludedHosts []ids.HostID
		for host, status := range statuses {
			if !status.Progress.IsBefore(source.Last) || describeReplica(host, status).HasWritesMissingFrom(source) {
				excludedHosts = append(excludedHosts, host)
			}
		}
		host, err := s.addReplicaForReset(ctx, disk, record, slices.Sorted(maps.Keys(statuses)), excludedHosts)
		if err == nil {
			_, err = advanceMethod.Call(ctx, s.config.Transport, host, disk)
		}
		return err
	})
}

// restoreFormerImage undoes the unfinished resync of the replica on host, which is the only one that the record names.
func (s *Store) restoreFormerImage(ctx context.Context, disk ids.VMID, host ids.HostID) error {
	return repeatOnMismatch(func() error {
		record, err := s.readRecord(ctx, disk)
		if err != nil {
			return err
		}
		status, err := callHost(ctx, s, sealMethod, host, sealRequest{Disk: disk})
		if err == nil && status.HasUnfilledGap() {
			_, err = restoreImageMethod.Call(ctx, s.config.Transport, host, verifyRequest{Disk: disk, Generation: status.Generation, Version: record.GetVersion()})
		}
		return err
	})
}

// repeatOnMismatch calls step until neither the record nor a replica changes during it.
func repeatOnMismatch(step func() error) error {
	for {
		if err := step(); !errors.Is(err, diskrecord.ErrVersionMismatch) && !errors.Is(err, replicastore.ErrChanged) {
			return err
		}
	}
}
