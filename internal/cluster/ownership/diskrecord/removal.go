package diskrecord

import (
	"cmp"
	"fmt"
	"slices"

	"evac/internal/base/ids"
)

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

// SelectRemovableHosts returns as many of hosts as RemoveReplicas accepts. Rebuilding replicas go
// first, so that none of hosts is left to hold the tail of another.
func (r Record) SelectRemovableHosts(hosts []ids.HostID) (selected []ids.HostID) {
	for _, isComplete := range []bool{false, true} {
		for _, host := range hosts {
			trial, extended := r, append(slices.Clip(selected), host)
			replica, _ := r.GetReplica(host)
			if replica.Complete == isComplete && Apply(&trial, RemoveReplicas(r.GetVersion(), Stamp{}, extended...)) == nil {
				selected = extended
			}
		}
	}
	return selected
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

func (r *Record) adoptReplicas(hosts []ids.HostID, isBacked bool) error {
	var backing Stamp
	if isBacked {
		backing = r.Checkpoints.Latest.Stamp
	}
	if err := r.addReplicas(hosts); err != nil {
		return err
	}
	return r.promoteReplicas(hosts, backing)
}
