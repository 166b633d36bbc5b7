package diskrecovery

import (
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/conversion"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/replicastore"
)

// selectMerge repeats the merge of selection with the sealed copies, which may have received writes since. It returns nil if
// selection has no source, and no proven or unused state replaces one.
func (e evidence) selectMerge(selection diskcopy.Selection) (*diskcopy.Merge, error) {
	replicas, checkpoints := e.listReports(), e.listRecordedCheckpoint()
	if selection.Merge != nil {
		checkpoints = slices.DeleteFunc(slices.Clone(selection.Merge.Copies), func(report diskcopy.Report) bool { return !report.IsCheckpoint() })
	}
	var best *diskcopy.Merge
	for _, source := range e.listSources(selection, replicas) {
		merge := diskcopy.ComputeMerge(source, slices.Concat(replicas, checkpoints))
		isAccepted := merge.IsExact() || selection.IsNamed && !selection.Merge.IsExact()
		if isAccepted && !merge.End.IsBefore(selection.Acknowledged) && (best == nil || best.End.IsBefore(merge.End)) {
			best = &merge
		}
	}
	isBehind := best != nil && !selection.IsNamed && slices.ContainsFunc(replicas, func(report diskcopy.Report) bool {
		return !report.IsForked && best.End.IsBefore(report.Acknowledged)
	})
	switch {
	case best != nil && !isBehind:
		return best, nil
	case selection.Source == nil:
		return nil, nil
	}
	return nil, fmt.Errorf("the copies no longer yield the writes up to %s, or have later ones; repeat the recovery: %w", selection.GetEnd(), replicastore.ErrChanged)
}

// listSources returns the copies from which the disk may continue under selection.
func (e evidence) listSources(selection diskcopy.Selection, replicas []diskcopy.Report) (sources []diskcopy.Report) {
	planned := selection.Source
	if planned != nil && planned.IsCheckpoint() {
		sources = append(sources, *planned)
	}
	for _, report := range replicas {
		isPlanned := planned != nil && planned.Host == report.Host
		hasSeenLastStart := e.isRecordCurrent() || report.FenceEpoch >= selection.AttachedEpoch
		isBeyondDoubt := !report.IsForked && !report.IsStale && !report.IsUnproven && hasSeenLastStart
		if isPlanned || !selection.IsNamed && isBeyondDoubt && (planned == nil || !planned.HasWritesMissingFrom(report)) {
			sources = append(sources, report)
		}
	}
	if planned == nil && selection.IsUnused && e.hasRecord() && !diskrecord.OriginStamp.IsBefore(e.record.Log.Start) && !e.record.Log.IsOpen() {
		// A disk without writes is its origin, or empty.
		sources = append(sources, append(e.listRecordedCheckpoint(), diskcopy.Report{Lineage: replicastore.NewLineage(e.record.Log.History)})[0])
	}
	return sources
}

// buildChange returns the change that continues the disk from merge in the branch branchID. A nil merge leaves the history undecided.
func (e evidence) buildChange(selection diskcopy.Selection, merge *diskcopy.Merge, branchID uint64, now time.Time) diskrecord.RecoveryChange {
	recovery := &diskrecord.LogRecovery{History: diskrecord.History{BranchID: branchID, IsUndecided: true}}
	change := diskrecord.RecoveryChange{
		Epoch: selection.Epoch, Acknowledged: selection.Acknowledged, SizeBytes: selection.SizeBytes, Log: recovery,
		DroppedPins: selection.DroppedPins, RestoredPins: selection.RestoredPins,
		// The time keeps the versions after two recoveries from one state apart. The clock of an earlier one may have been ahead.
		FirstVersion: max(uint64(max(now.UnixNano(), 0)), selection.LastCheckpointVersion+uint64(time.Second)),
	}
	if merge == nil {
		if e.hasRecord() && !e.isCommitted && !e.record.Deleted {
			// The surviving voters may have an earlier record, under which a stale copy is still a member.
			change.Surveyed = &e.record
		}
		return change
	}
	source, hosts := merge.Copies[0], listHosts(merge.Copies)
	change.Acknowledged, change.Checkpoint = merge.End, merge.GetCheckpoint()
	recovery.Hosts, recovery.IsImporting, recovery.Ends = hosts, source.IsImporting, e.listEnds(source, merge.End)
	var states []replicastore.State
	for _, host := range hosts {
		if state := e.answers[host].Unconverted; state != nil {
			states = append(states, *state)
		}
	}
	if len(states) > 0 {
		recovery.Conversion = new(conversion.ForceConversion(merge.End, merge.End.Epoch, source.Lineage.BranchID, states))
	}
	if recovery.History = source.Lineage.BeginBranch(branchID, merge.End, merge.GetProvenEnd()); !merge.IsExact() {
		// A copy that returns with one of the lost writes must count as forked.
		lostAfter := merge.Lost.GetBounds().After
		recovery.History, recovery.Hosts = source.Lineage.BeginBranch(branchID, lostAfter, merge.GetProvenEnd()), hosts[:1]
		recovery.History.PartialMerge = &diskrecord.PartialMerge{Host: source.Host, BranchID: source.Lineage.BranchID, DonorHosts: hosts[1:], LostAfter: lostAfter}
	}
	return change
}

func listHosts(reports []diskcopy.Report) (hosts []ids.HostID) {
	for _, report := range reports {
		if report.Host != 0 {
			hosts = append(hosts, report.Host)
		}
	}
	return hosts
}

// listEnds keeps the commit points by which describeCopy has counted pending entries, and adds end.
func (e evidence) listEnds(source diskcopy.Report, end diskrecord.Stamp) []diskrecord.Stamp {
	recorded := diskcopy.Report{Lineage: replicastore.NewLineage(e.record.Log.History), Last: e.record.Log.Start}
	common, _ := source.FindCommonStamp(recorded)
	ends := slices.DeleteFunc(append(slices.Clone(e.record.Ends), recorded.Last), func(stamp diskrecord.Stamp) bool {
		return stamp.IsZero() || common.IsBefore(stamp) || stamp.GetWriter().Compare(end.GetWriter()) >= 0
	})
	if ends = slices.Compact(ends); !end.IsZero() {
		ends = append(ends, end)
	}
	return ends
}
