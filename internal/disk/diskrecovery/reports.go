package diskrecovery

import (
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/conversion"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// evidence is what some agents have of one disk. Its methods are pure.
type evidence struct {
	// record is the result of a linearizable read if isCommitted, and otherwise the latest one that an agent knows, or zero.
	record      diskrecord.Record
	isCommitted bool
	answers     map[ids.HostID]diskprotocol.HostSurvey
}

func (e evidence) hasRecord() bool { return e.record.SetVersion > 0 }

func (e evidence) listAnsweredHosts() []ids.HostID { return slices.Sorted(maps.Keys(e.answers)) }

// listReports returns the replicas in ascending order of host.
func (e evidence) listReports() (reports []diskcopy.Report) {
	for _, host := range e.listAnsweredHosts() {
		answer := e.answers[host]
		var report diskcopy.Report
		switch {
		case answer.Copy != nil:
			report = describeCopy(*answer.Copy, e.record)
		case answer.Unconverted != nil:
			report = describeUnconverted(*answer.Unconverted, answer.NeedsCheckpoint)
		default:
			continue
		}
		report.Host, report.SizeBytes, report.IsForked = host, answer.SizeBytes, slices.Contains(e.record.ForkedHosts, host)
		report.Acknowledged = replicastore.GetLaterStamp(report.Acknowledged, answer.HighWaterMark)
		reports = append(reports, report)
	}
	isEndProven := e.isEndProven(reports)
	for index, report := range reports {
		reports[index].IsStale, reports[index].IsUnproven = e.isStale(report, reports), !isEndProven
	}
	return reports
}

// describeCopy takes the pending entries that record has committed for applied ones, and omits those that it has discarded.
func describeCopy(surveyed diskprotocol.CopySurvey, record diskrecord.Record) diskcopy.Report {
	status := replicastore.CopyStatus{Coverage: surveyed.Coverage, LastValue: surveyed.LastValue}
	for _, pending := range surveyed.Pending {
		outcome := diskrecord.EntryUndecided
		if record.Log.IsEnabled && surveyed.Lineage.BranchID == record.GetLogBranchID() {
			outcome = record.GetEntryOutcome(pending.Through)
		}
		switch outcome {
		case diskrecord.EntryCommitted:
			status.Coverage, status.LastValue = status.Coverage.AddEntry(pending), replicastore.GetLaterStamp(status.LastValue, pending.Through)
		case diskrecord.EntryUndecided:
			status.Pending = append(status.Pending, pending)
		case diskrecord.EntryDiscarded:
		}
	}
	// A fill may have brought values from after Applied. Like all values, they are committed.
	acknowledged := replicastore.GetLaterStamp(status.Coverage.Applied, status.LastValue)
	last := replicastore.GetLaterStamp(status.GetHead(), acknowledged)
	return diskcopy.Report{
		Lineage: surveyed.Lineage, Last: last, Acknowledged: acknowledged, FenceEpoch: max(surveyed.FenceEpoch, last.Epoch),
		Coverage: status.Coverage, Pending: status.Pending, LastValue: status.LastValue, IsImporting: surveyed.Lineage.IsImporting,
	}
}

// describeUnconverted describes the batches that only the end of a recovery can prove as one pending entry. They have
// overwritten blocks that may have no earlier value, so the replica belongs to no state before them.
func describeUnconverted(state replicastore.State, needsCheckpoint bool) diskcopy.Report {
	report := diskcopy.Report{
		IsUnconverted: true, Lineage: state.Lineage, Last: state.Progress, LastValue: state.Progress, Acknowledged: state.Acknowledged,
		FenceEpoch: state.Fence.Epoch, Coverage: conversion.ComputeProvenCoverage(state), IsImporting: state.Lineage.IsImporting, NeedsCheckpoint: needsCheckpoint,
	}
	if state.HasUnfilledGap() {
		report.Coverage = report.Coverage.Advance(state.Base)
	}
	if unproven := (coverage.Interval{After: report.Coverage.Applied, Through: state.Progress}); !unproven.IsEmpty() {
		report.Pending = []coverage.Interval{unproven}
	}
	return report
}

// listWrittenHosts returns the hosts whose replicas have received every write that the record's latest writer has committed.
func (e evidence) listWrittenHosts() []ids.HostID {
	record := e.record
	hosts := slices.DeleteFunc(record.ListHosts(), func(host ids.HostID) bool {
		replica, _ := record.GetReplica(host)
		state := e.answers[host].Unconverted
		isFormerCopy := !record.Log.IsEnabled && !replica.Complete && !replica.HoldsTail && state != nil && state.Rebuilding && !state.IsFollowingChain
		return isFormerCopy || record.Log.IsOpen() && !record.Log.HasMember(host)
	})
	// The volume of a member may have returned under another host ID.
	for _, host := range e.listAnsweredHosts() {
		surveyed := e.answers[host].Copy
		isMember := func(member diskrecord.Member) bool { return member.Incarnation == surveyed.LastMember }
		if surveyed != nil && !slices.Contains(hosts, host) && slices.ContainsFunc(record.Log.Members, isMember) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// isBehindAcknowledgements reports evidence that the copy of a member ends before an entry that the member has acknowledged.
// Fills from other copies cannot refute that, because those may have been bypassed.
func (e evidence) isBehindAcknowledgements(member diskcopy.Report) bool {
	surveyed, log := e.answers[member.Host].Copy, e.record.Log
	return surveyed != nil && (surveyed.IsRolledBack || replicastore.GetLaterStamp(member.Last, log.Start).IsBefore(log.CommitLimit))
}

// isStale reports whether the record's latest writer may have committed writes that neither report nor any member among reports
// has. A member that is behind its acknowledgements counts like a replica outside the log, and a recorded answer like its member.
func (e evidence) isStale(report diskcopy.Report, reports []diskcopy.Report) bool {
	record, writer, memberHosts := e.record, e.record.Log.Writer, e.listWrittenHosts()
	isEndKnown := !record.Log.IsOpen()
	if !record.Log.IsEnabled {
		writer, isEndKnown = record.GetWriter(), record.IsAcknowledgedFinal()
	}
	isMember := func(other diskcopy.Report) bool {
		return slices.Contains(memberHosts, other.Host) && !e.isBehindAcknowledgements(other)
	}
	if !e.hasRecord() || isEndKnown || isMember(report) || report.Last.GetWriter().Compare(writer) > 0 {
		return false
	}
	var heads []diskrecord.Stamp
	for _, other := range reports {
		if isMember(other) {
			heads = append(heads, other.Last)
		}
	}
	for _, answer := range record.Log.Answers {
		heads = append(heads, replicastore.GetLaterStamp(answer.Head, record.Log.CommitLimit))
	}
	return len(heads) == 0 || slices.ContainsFunc(heads, report.Last.IsBefore)
}

// listRecordedCheckpoint returns the record's latest checkpoint if that is known to be in the record's history.
func (e evidence) listRecordedCheckpoint() []diskcopy.Report {
	checkpoints := e.record.Checkpoints
	if checkpoints.GetUsableStamp().IsZero() {
		return nil
	}
	return []diskcopy.Report{diskcopy.DescribeCheckpoint(checkpoints.Latest, replicastore.NewLineage(e.record.Log.History))}
}

// hasRecordedHistory reports whether the listed copies and the checkpoint together have every write up to Log.Start.
func (e evidence) hasRecordedHistory() bool {
	listed := slices.DeleteFunc(e.listReports(), func(report diskcopy.Report) bool { return !e.record.HasReplica(report.Host) })
	var merged coverage.Coverage
	for _, report := range append(listed, e.listRecordedCheckpoint()...) {
		if !report.IsUnconverted && report.Lineage.BranchID == e.record.GetBranchID() {
			merged = merged.Merge(report.Coverage)
		}
	}
	return merged.HasAllThrough(e.record.Log.Start)
}

// buildSurvey leaves IsUsable false.
func (e evidence) buildSurvey(agents []ids.HostID) diskcopy.Survey {
	record := e.record
	survey := diskcopy.Survey{
		Replicas: e.listReports(), RecordedCheckpoint: e.listRecordedCheckpoint(),
		HasRecord: e.hasRecord(), Checkpoints: record.Checkpoints, Epoch: max(record.Epoch, record.Recovery.Epoch),
		Acknowledged:    replicastore.GetLaterStamp(record.Acknowledged, record.Log.Start),
		IsRecordCurrent: e.isRecordCurrent(), SetVersion: record.SetVersion,
	}
	for _, host := range agents {
		answer, hasAnswered := e.answers[host]
		if !hasAnswered {
			survey.SilentHosts = append(survey.SilentHosts, host)
		} else if answer.NeedsSalvage {
			survey.SalvageHosts = append(survey.SalvageHosts, host)
		}
		survey.HasObjectStore = survey.HasObjectStore || answer.HasObjectStore
	}
	return survey
}
