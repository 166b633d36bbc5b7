package diskrecovery

import (
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// This file decides whether the answers prove which write of a disk was acknowledged last. As in a takeover, any one
// host that has restarted may have been rolled back, together with its replica of the record.

// isRecordCurrent is false for a record that the lost voters may have changed.
func (e evidence) isRecordCurrent() bool { return e.isCommitted && !e.record.Log.History.IsUndecided }

// isEndProven reports whether no write after those of the record and of its members among reports was acknowledged.
func (e evidence) isEndProven(reports []diskcopy.Report) bool {
	log := e.record.Log
	switch {
	case !e.hasRecord():
		return false
	case !log.IsEnabled:
		return e.isUnconvertedEndProven()
	case e.isLogContradicted(reports):
		return log.History.IsUndecided && e.isLaterLogConfirmed(reports)
	case !e.isRecordCurrent():
		return e.isRecordConfirmed()
	}
	return !log.IsOpen() || e.listMemberStatuses(log).CanDenyEntry(log)
}

// isUnconvertedEndProven takes a record without a log. Like a conversion, it accepts one replica if every listed host has answered.
func (e evidence) isUnconvertedEndProven() bool {
	hosts := e.record.ListHosts()
	answered := slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool {
		_, hasAnswered := e.answers[host]
		return !hasAnswered
	})
	written := slices.DeleteFunc(e.listWrittenHosts(), func(host ids.HostID) bool { return e.answers[host].Unconverted == nil })
	return e.isCommitted && e.record.IsAcknowledgedFinal() || len(written) >= diskrecord.MinCopyCount || len(answered) == len(hosts)
}

// isLogContradicted reports whether a copy has a write of a later log than the record's, or one that has bypassed its members.
func (e evidence) isLogContradicted(reports []diskcopy.Report) bool {
	log, memberHosts := e.record.Log, e.listWrittenHosts()
	end := replicastore.GetLaterStamp(log.Start, log.CommitLimit)
	for _, answer := range log.Answers {
		end = replicastore.GetLaterStamp(end, answer.Head)
	}
	for _, report := range reports {
		if log.IsOpen() && slices.Contains(memberHosts, report.Host) {
			end = replicastore.GetLaterStamp(end, report.Last)
		}
	}
	return slices.ContainsFunc(reports, func(report diskcopy.Report) bool {
		order := report.Last.GetWriter().Compare(log.Writer)
		return !report.IsForked && (order > 0 || order == 0 && end.IsBefore(report.Coverage.Applied))
	})
}

// isLaterLogConfirmed takes an undecided record, which has waited for replicas and cannot know the members of a later log.
// As for a closed log, it needs two intact listed copies, and both must have a write of the latest log among reports.
func (e evidence) isLaterLogConfirmed(reports []diskcopy.Report) bool {
	reports = slices.DeleteFunc(slices.Clone(reports), func(report diskcopy.Report) bool { return report.IsForked })
	writer := slices.MaxFunc(reports, func(a, b diskcopy.Report) int { return a.Last.Compare(b.Last) }).Last.GetWriter()
	intact := slices.DeleteFunc(reports, func(report diskcopy.Report) bool {
		surveyed := e.answers[report.Host].Copy
		return surveyed == nil || surveyed.MayLackEntries || !e.record.HasReplica(report.Host) || report.Last.GetWriter() != writer
	})
	return writer.Compare(e.record.Log.Writer) > 0 && len(intact) >= diskrecord.MinCopyCount
}

// isRecordConfirmed takes a record that may be outdated, so that its commit limit and its answers prove nothing. It needs one copy
// whose agent has not restarted since it was a member, or two copies.
func (e evidence) isRecordConfirmed() bool {
	if log := e.record.Log; log.IsOpen() {
		log.HasCommitLimit, log.Answers = false, nil
		statuses := e.listMemberStatuses(log)
		if len(log.Members) >= diskrecord.MinCopyCount {
			return statuses.CanDenyEntry(log)
		}
		answer, _ := statuses.GetAnswer(log, log.Members[0])
		return answer.IsFinal
	}
	intactCount := 0
	for _, host := range e.record.ListHosts() {
		switch surveyed := e.answers[host].Copy; {
		case surveyed == nil, surveyed.MayLackEntries:
		case surveyed.LastMember != 0 && surveyed.LastMember == surveyed.Incarnation:
			return true
		default:
			intactCount++
		}
	}
	return intactCount >= diskrecord.MinCopyCount
}

// listMemberStatuses returns the answers in the form of a takeover's. A member's volume under another host ID answers for that member.
func (e evidence) listMemberStatuses(log diskrecord.Log) diskpeers.Statuses {
	statuses := diskpeers.Statuses{}
	for _, host := range e.listAnsweredHosts() {
		answer := e.answers[host]
		if answer.Copy == nil || slices.Contains(e.record.ForkedHosts, host) {
			continue
		}
		index := slices.IndexFunc(log.Members, func(member diskrecord.Member) bool { return member.Incarnation == answer.Copy.LastMember })
		if index >= 0 && !log.HasMember(host) && e.answers[log.Members[index].Host].Copy == nil {
			host = log.Members[index].Host
		}
		statuses[host] = convertSurvey(*answer.Copy, answer.HighWaterMark)
	}
	return statuses
}

func convertSurvey(surveyed diskprotocol.CopySurvey, highWaterMark diskrecord.Stamp) diskprotocol.Status {
	status := diskprotocol.Status{Incarnation: surveyed.Incarnation, Applied: surveyed.Coverage.Applied, MayLackEntries: surveyed.MayLackEntries}
	for _, pending := range surveyed.Pending {
		status.Pending = append(status.Pending, pending.Through)
	}
	files := replicastore.CopyStatus{IsRolledBack: surveyed.IsRolledBack, LastMember: surveyed.LastMember}
	if files.HasOlderFiles() && status.Applied.IsBefore(highWaterMark) {
		status.RolledBackFrom = highWaterMark
	}
	return status
}
