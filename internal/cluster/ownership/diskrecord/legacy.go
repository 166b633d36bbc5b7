package diskrecord

import (
	"cmp"
	"fmt"
	"slices"

	"evac/internal/base/ids"
)

// This file applies commands to a record without Log.IsEnabled. The Raft logs of format versions 1 to 3 have such commands, and
// must replay to the same state. Today only a conversion and a forced recovery propose any. Such a record always lists a complete
// replica, every replica receives every write, and only operationDiscardReplicas lowers Record.CountCopies below MinCopyCount.

// CountCopies returns the number of independent ways to restore the disk: one for each complete
// replica, and one for a removed replica whose later batches a rebuilding replica holds.
func (r Record) CountCopies() int {
	return len(r.ListCompleteHosts()) + min(len(r.ListTailHolders()), 1)
}

// ListTailHolders returns the hosts of the replicas that have HoldsTail set.
func (r Record) ListTailHolders() (hosts []ids.HostID) {
	for _, replica := range r.Replicas {
		if replica.HoldsTail {
			hosts = append(hosts, replica.Host)
		}
	}
	return hosts
}

// IsAcknowledgedFinal reports whether Acknowledged is exact. A replica that has reached it then has
// every acknowledged write, even if its files were rolled back.
func (r Record) IsAcknowledgedFinal() bool { return r.Detached }

// HasRemovalSince reports whether a replica may have left the set after version.
func (r Record) HasRemovalSince(version Version) bool {
	// A record of format version 1 has no RemovalVersion, but each of its removals led to an addition.
	lastJoinVersion := uint64(0)
	for _, replica := range r.Replicas {
		if replica.Complete && replica.JoinVersion > 1 {
			lastJoinVersion = max(lastJoinVersion, replica.JoinVersion)
		}
	}
	return version.SetVersion < cmp.Or(r.RemovalVersion, lastJoinVersion)
}

func (r *Record) removeReplicas(hosts []ids.HostID, acknowledged Stamp) error {
	for _, host := range hosts {
		if !r.HasReplica(host) {
			return fmt.Errorf("host %s holds no replica: %w", host, ErrInvalidCommand)
		}
		r.Replicas = slices.DeleteFunc(r.Replicas, func(replica Replica) bool { return replica.Host == host })
		r.FormerHosts = append(r.FormerHosts, host)
	}
	if len(r.ListCompleteHosts()) == 0 {
		return fmt.Errorf("removal of hosts %v leaves no complete replica: %w", hosts, ErrInvalidCommand)
	}
	r.FormerHosts = r.FormerHosts[max(0, len(r.FormerHosts)-maxFormerHostCount):]
	r.raiseAcknowledged(acknowledged)
	return nil
}

func (r *Record) raiseAcknowledged(acknowledged Stamp) {
	if r.Acknowledged.IsBefore(acknowledged) {
		r.Acknowledged = acknowledged
	}
}

func (r *Record) removeIntactReplicas(hosts []ids.HostID, acknowledged Stamp) error {
	copyCount, completeCount := r.CountCopies(), len(r.ListCompleteHosts())
	if err := r.removeReplicas(hosts, acknowledged); err != nil {
		return err
	}
	if completeCount >= MinCopyCount && len(r.ListCompleteHosts()) < MinCopyCount {
		for index := range r.Replicas {
			if replica := &r.Replicas[index]; !replica.Complete {
				replica.HoldsTail, replica.TailBase = true, acknowledged
			}
		}
	}
	r.RemovalVersion = r.SetVersion
	return r.validateCopyCount(copyCount)
}

func (r *Record) validateCopyCount(previousCount int) error {
	if copyCount := r.CountCopies(); copyCount < min(previousCount, MinCopyCount) {
		return fmt.Errorf("the command lowers the copy count from %d to %d: %w", previousCount, copyCount, ErrTooFewCopies)
	}
	return nil
}

func (r *Record) relocateRebuild(hosts []ids.HostID) error {
	if len(hosts) == 2 {
		from, to := slices.Index(r.ListHosts(), hosts[0]), slices.Index(r.ListHosts(), hosts[1])
		if from >= 0 && to > from && !r.Replicas[from].Complete && !r.Replicas[to].Complete {
			advanced := r.Replicas[to]
			r.Replicas = slices.Insert(slices.Delete(r.Replicas, to, to+1), from, advanced)
			return nil
		}
	}
	copyCount := r.CountCopies()
	if err := r.moveRebuild(hosts); err != nil {
		return err
	}
	r.RemovalVersion = r.SetVersion
	return r.validateCopyCount(copyCount)
}

func (r *Record) adoptReplicas(hosts []ids.HostID) error {
	if err := r.addReplicas(hosts); err != nil {
		return err
	}
	return r.promoteReplicas(hosts, Stamp{})
}

func (r *Record) applyLegacyCommand(command Command) error {
	switch {
	case command.Operation == operationAdoptCheckpoint:
		r.adoptCheckpoint(command.Checkpoint, command.SizeBytes)
		return nil
	case command.Operation == operationMarkDeleted:
		r.markDeleted()
		return nil
	case command.Operation == operationApplyRecovery:
		return r.applyRecovery(command.Recovery)
	case command.Operation == operationReportAcknowledged:
		r.applyRecoveryReport(command)
		return nil
	case r.Deleted && command.Operation != operationSuspendCheckpoints:
		return ErrDeleted
	case command.Operation.isAboutCheckpoints():
		return r.applyCheckpointCommand(command)
	case command.Operation == operationAttachUnlessLost && r.Lost && r.Detached:
		return fmt.Errorf("disk is lost after the final batch %s: %w", r.Acknowledged, ErrVersionMismatch)
	case command.Operation == operationAttach, command.Operation == operationAttachUnlessLost:
		return r.attachDevice(command)
	case command.Expected != r.GetVersion():
		return fmt.Errorf("expected version %s, record has %s: %w", command.Expected, r.GetVersion(), ErrVersionMismatch)
	}
	r.SetVersion++
	switch command.Operation {
	case operationAddReplicas:
		return r.addReplicas(command.Hosts)
	case operationRemoveReplicas:
		return r.removeReplicas(command.Hosts, command.Acknowledged)
	case operationPromoteReplica, operationPromoteBackedReplica:
		return r.promoteReplicas(command.Hosts, command.Checkpoint.Stamp)
	case operationMoveRebuild:
		return r.moveRebuild(command.Hosts)
	case operationRemoveIntactReplicas:
		return r.removeIntactReplicas(command.Hosts, command.Acknowledged)
	case operationDiscardReplicas:
		r.RemovalVersion = r.SetVersion
		return r.removeReplicas(command.Hosts, command.Acknowledged)
	case operationRelocateRebuild:
		return r.relocateRebuild(command.Hosts)
	case operationAdoptReplica:
		return r.adoptReplicas(command.Hosts)
	case operationConvertRecord:
		return r.convertRecord(command)
	case operationMoveUnconverted:
		return r.moveUnconverted(command.Hosts)
	case operationSetForked:
		return r.setForked(command.Hosts, command.IsForked)
	case operationDetach:
		r.Detached = true
		r.raiseAcknowledged(command.Acknowledged)
	case operationClearFormerHosts:
		r.FormerHosts = nil
	case operationGrow:
		r.SizeBytes = max(r.SizeBytes, command.SizeBytes)
	case operationSetLost:
		r.Lost = command.Lost
	default:
		return fmt.Errorf("unknown operation %d: %w", command.Operation, ErrInvalidCommand)
	}
	return nil
}

func (r *Record) applyRecoveryReport(command Command) {
	for _, host := range command.Hosts {
		isFormer := slices.Contains(r.FormerHosts, host)
		if slices.Contains(r.ListCompleteHosts(), host) || r.HasRemovalSince(command.Expected) || isFormer && command.Expected.SetVersion <= r.SetVersion {
			return
		}
		r.FormerHosts = slices.DeleteFunc(r.FormerHosts, func(former ids.HostID) bool { return former == host }) // It has joined again.
	}
	if r.Acknowledged.IsBefore(command.Acknowledged) {
		r.Acknowledged, r.Detached = command.Acknowledged, false
	}
}

func (r *Record) moveRebuild(hosts []ids.HostID) error {
	index := slices.IndexFunc(r.Replicas, func(replica Replica) bool { return len(hosts) == 2 && replica.Host == hosts[0] && !replica.Complete })
	if index < 0 {
		return fmt.Errorf("hosts %v are not a rebuilding replica and its replacement: %w", hosts, ErrInvalidCommand)
	}
	if err := r.addReplicas(hosts[1:]); err != nil {
		return err
	}
	last := len(r.Replicas) - 1
	r.Replicas[index] = r.Replicas[last]
	r.Replicas = r.Replicas[:last]
	return nil
}

func (r *Record) promoteReplicas(hosts []ids.HostID, backing Stamp) error {
	if latest := r.Checkpoints.Latest.Stamp; latest.IsBefore(backing) {
		return fmt.Errorf("backing %s is after the latest checkpoint at %s: %w", backing, latest, ErrInvalidCommand)
	}
	for _, host := range hosts {
		index := slices.Index(r.ListHosts(), host)
		if index < 0 {
			return fmt.Errorf("host %s holds no replica: %w", host, ErrInvalidCommand)
		}
		r.Replicas[index].Complete, r.Replicas[index].Backing = true, backing
	}
	if len(r.ListCompleteHosts()) >= MinCopyCount {
		for index := range r.Replicas {
			r.Replicas[index].HoldsTail, r.Replicas[index].TailBase = false, Stamp{}
		}
	}
	return nil
}
