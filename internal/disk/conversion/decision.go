package conversion

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/replicastore"
)

// The reasons for which Decide needs more reports.
var (
	ErrEndUnknown     = errors.New("too few replicas have answered to rule out a rollback")
	ErrHistoryMissing = errors.New("the copies that have answered lack writes that may be acknowledged")
)

// Report is a host's description of its unconverted replica.
type Report struct {
	// IsMissing means that the host has no replica. The other fields are then zero.
	IsMissing     bool                 `cbor:"1,keyasint,omitempty"`
	State         replicastore.State   `cbor:"2,keyasint,omitzero"`
	HighWaterMark replicastore.Witness `cbor:"3,keyasint,omitzero"`
}

// Decision has the arguments of diskrecord.ConvertRecord.
type Decision struct {
	Conversion  diskrecord.Conversion
	IsImporting bool
	// AddedHosts have copies that the record does not list.
	AddedHosts []ids.HostID
}

// member is a recorded replica whose report counts for the end of the history.
type member struct {
	diskrecord.Replica
	Report
}

// survey is the input of one decision.
type survey struct {
	record  diskrecord.Record
	reports map[ids.HostID]Report
	// members is in ascending order of progress.
	members []member
	// acknowledged is the last batch that is known to have reached every recorded replica.
	acknowledged diskrecord.Stamp
	// initial has no end and no commit points.
	initial history
}

// Decide selects the history of a disk from its unconverted record and the reports of any hosts. It is pure.
func Decide(record diskrecord.Record, reports map[ids.HostID]Report) (Decision, error) {
	s := newSurvey(record, reports)
	minEnd, err := s.computeMinEnd()
	if err != nil {
		return Decision{}, err
	}
	for _, end := range s.listEnds(minEnd) {
		if decision, isCovered := s.buildDecision(end); isCovered {
			return decision, nil
		}
	}
	return Decision{}, fmt.Errorf("the history ends at %s or later: %w", minEnd, ErrHistoryMissing)
}

// computeFirstEpoch returns diskrecord.Conversion.FirstEpoch. Not every release has recorded its recoveries, but each has
// raised the epoch. A recovery may have known only a lower epoch than the last one, so half of the gap counts.
func computeFirstEpoch(record diskrecord.Record) ids.Epoch {
	if record.WasRecovered() && record.Epoch < replicastore.RecoveryEpochGap {
		return record.Epoch + 1 // No writer has attached since.
	}
	return max(record.Epoch-min(record.Epoch, replicastore.RecoveryEpochGap/2), record.Recovery.Epoch)
}

func newSurvey(record diskrecord.Record, reports map[ids.HostID]Report) survey {
	s := survey{record: record, reports: reports, acknowledged: record.Acknowledged, initial: history{FirstEpoch: computeFirstEpoch(record)}}
	for _, replica := range record.Replicas {
		report, hasAnswered := reports[replica.Host]
		// A resync may not have replaced the chain from before a forced recovery yet.
		if !hasAnswered || !report.describesRecordedReplica() || !replica.Complete && report.State.Progress.Epoch < s.initial.FirstEpoch {
			continue
		}
		if record.IsAcknowledgedFinal() || report.HighWaterMark.Progress.Epoch < s.initial.FirstEpoch {
			report.HighWaterMark = replicastore.Witness{} // The record is better evidence.
		}
		s.members = append(s.members, member{replica, report})
		s.acknowledged = replicastore.GetLaterStamp(s.acknowledged, replicastore.GetLaterStamp(report.State.Acknowledged, report.HighWaterMark.Acknowledged))
	}
	slices.SortStableFunc(s.members, func(a, b member) int { return a.State.Progress.Compare(b.State.Progress) })
	for _, m := range s.members {
		if s.isOnChain(m) {
			s.initial.BranchID = m.State.Lineage.BranchID
		}
	}
	return s
}

// isOnChain reports whether the chain of m includes every batch that is known to be acknowledged.
func (s survey) isOnChain(m member) bool {
	return m.State.Progress.ProvesCommitOf(s.acknowledged) || m.State.Acknowledged == s.acknowledged
}

// isVoter reports whether m has every acknowledged batch, unless it is the one replica that was rolled back or damaged.
func (m member) isVoter() bool {
	if m.Complete {
		// Any number of volumes from earlier memberships can agree on old data.
		return m.JoinVersion <= 1 || m.State.Fence.SetVersion >= m.JoinVersion
	}
	return !m.State.Progress.IsZero() && (m.State.IsFollowingChain || !m.State.Rebuilding) && !m.isBehindHighWaterMark()
}

// describesRecordedReplica is false for a duplicate that no record has accepted, which would confirm its own original.
func (r Report) describesRecordedReplica() bool { return !r.IsMissing && !r.State.IsUnconfirmed }

func (r Report) isBehindHighWaterMark() bool {
	return r.State.Progress.IsBefore(r.HighWaterMark.Progress)
}

func (m member) mayLackRecords() bool {
	return m.State.MayLackRecords || m.Complete && m.State.Rebuilding
}

// computeMinEnd returns a stamp that is not before any acknowledged batch.
func (s survey) computeMinEnd() (diskrecord.Stamp, error) {
	if s.record.IsAcknowledgedFinal() {
		return s.acknowledged, nil
	}
	voters := slices.DeleteFunc(slices.Clone(s.members), func(m member) bool { return !m.isVoter() })
	current := slices.DeleteFunc(slices.Clone(voters), func(m member) bool { return m.isBehindHighWaterMark() || !s.isOnChain(m) })
	intact := slices.DeleteFunc(slices.Clone(current), member.mayLackRecords)
	switch {
	case len(intact) >= diskrecord.MinCopyCount:
		return intact[1].State.Progress, nil
	case len(current) > 0 && len(voters) >= diskrecord.MinCopyCount, len(intact) > 0 && HasNoSecondOpinion(s.record, s.reports):
		// A batch that only one replica has may be one that the others have lost.
		onChain := slices.DeleteFunc(slices.Clone(s.members), func(m member) bool { return !s.isOnChain(m) })
		return onChain[len(onChain)-1].State.Progress, nil
	}
	return diskrecord.Stamp{}, fmt.Errorf("%d of %d replicas may be current: %w", len(current), len(s.record.Replicas), ErrEndUnknown)
}

// HasNoSecondOpinion reports whether one replica must suffice to end the history of an unconverted record: no other was complete,
// and every listed host has answered. A complete replica that is gone confirms nothing, because the last one may be the rollback.
func HasNoSecondOpinion[Answer any](record diskrecord.Record, answers map[ids.HostID]Answer) bool {
	return len(record.ListCompleteHosts()) < diskrecord.MinCopyCount && !slices.ContainsFunc(record.ListHosts(), func(host ids.HostID) bool {
		_, hasAnswered := answers[host]
		return !hasAnswered
	})
}

// listEnds returns the possible ends, best first. A replica without a gap has every value as of its own progress, whereas a
// later batch may have overwritten one that no undo log has.
func (s survey) listEnds(minEnd diskrecord.Stamp) []diskrecord.Stamp {
	var whole, partial []diskrecord.Stamp
	for _, m := range s.members {
		switch progress := m.State.Progress; {
		case progress.IsBefore(minEnd), !s.isOnChain(m):
		case !m.State.First.IsZero():
			partial = append(partial, progress)
		default:
			whole = append(whole, progress)
		}
	}
	return slices.Concat(whole, partial, []diskrecord.Stamp{minEnd})
}

// buildDecision also reports whether the listed copies and the checkpoint then have every write up to end.
func (s survey) buildDecision(end diskrecord.Stamp) (decision Decision, isCovered bool) {
	h := s.initial.addCommitPoints(diskrecord.OriginStamp, s.record.Acknowledged, end)
	h.End = end
	// The chain of one copy may prove that of another.
	for previous := []diskrecord.Stamp(nil); !slices.Equal(previous, h.CommitPoints); {
		previous = h.CommitPoints
		for _, host := range s.listConvertibleHosts(h) {
			h = h.addChain(s.reports[host].State)
		}
	}
	decision.Conversion = diskrecord.Conversion(h)
	var merged coverage.Coverage
	if checkpoints := s.record.Checkpoints; !checkpoints.IsSuspended() {
		merged.Applied = checkpoints.Latest.Stamp
	}
	for _, host := range s.listConvertibleHosts(h) {
		state, isListed := s.reports[host].State, s.record.HasReplica(host)
		plan, _ := PlanReplica(decision.Conversion, state, isListed)
		if !isListed {
			if len(s.record.Replicas)+len(decision.AddedHosts) == diskrecord.MaxReplicaCount {
				continue
			}
			decision.AddedHosts = append(decision.AddedHosts, host)
		}
		merged = merged.Merge(plan.GetCoverage(state))
		decision.IsImporting = decision.IsImporting || state.Lineage.IsImporting && state.Progress.ProvesCommitOf(end)
	}
	return decision, merged.HasAllThrough(end)
}

// listConvertibleHosts returns the hosts in descending order of their replicas' progress.
func (s survey) listConvertibleHosts(h history) []ids.HostID {
	hosts := slices.DeleteFunc(slices.Sorted(maps.Keys(s.reports)), func(host ids.HostID) bool {
		_, isConvertible := PlanReplica(diskrecord.Conversion(h), s.reports[host].State, s.record.HasReplica(host))
		return !isConvertible || s.reports[host].IsMissing || slices.Contains(s.record.ForkedHosts, host)
	})
	slices.SortStableFunc(hosts, func(a, b ids.HostID) int { return s.reports[b].State.Progress.Compare(s.reports[a].State.Progress) })
	return hosts
}
