package diskrecovery

import (
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/conversion"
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
	log, common := e.record.Log, findCommonStamp(reports)
	switch {
	case !e.hasRecord():
		return false
	case !log.IsEnabled:
		return e.isUnconvertedEndProven()
	case e.mayHaveMissedOpening(common.GetWriter()):
		return e.countIntactCopies(reports, common) >= diskrecord.MinCopyCount
	case e.isLogContradicted(reports):
		return false
	case !e.isRecordCurrent():
		return e.isRecordConfirmed(reports)
	}
	return !log.IsOpen() || e.listMemberStatuses(log).CanDenyEntry(log)
}

// findCommonStamp returns a stamp that the members of the latest log among reports must have reached: the latest committed one, and at least
// the first entry of that log. It ignores forks.
func findCommonStamp(reports []diskcopy.Report) (common diskrecord.Stamp) {
	for _, report := range reports {
		if start := replicastore.GetEarlierStamp(report.Last, report.Last.GetWriter().GetStampAfter(diskrecord.Stamp{})); !report.IsForked {
			common = replicastore.GetLaterStamp(common, replicastore.GetLaterStamp(start, report.Coverage.Applied))
		}
	}
	return common
}

// mayHaveMissedOpening reports whether writer has a later log, whose members the record cannot know, although it is no older than other
// records that a recovery accepts: it has the attachment of writer, or is undecided and has waited for replicas.
func (e evidence) mayHaveMissedOpening(writer diskrecord.Writer) bool {
	return writer.Compare(e.record.Log.Writer) > 0 && (e.record.Log.History.IsUndecided || writer == e.record.GetWriter())
}

// countIntactCopies counts the listed copies that know of no loss, and whose last write is not before minStamp. They stand in
// for the members of a log that the record does not name.
func (e evidence) countIntactCopies(reports []diskcopy.Report, minStamp diskrecord.Stamp) (count int) {
	for _, report := range reports {
		surveyed := e.answers[report.Host].Copy
		isIntact := surveyed != nil && !surveyed.MayLackEntries && !report.IsForked
		if isIntact && e.record.HasReplica(report.Host) && !report.Last.IsBefore(minStamp) && !e.isBehindMark(report) {
			count++
		}
	}
	return count
}

// isBehindMark reports whether the host of report has acknowledged an entry of a later log than any that the copy and the record know.
func (e evidence) isBehindMark(report diskcopy.Report) bool {
	marked := e.answers[report.Host].Copy.Mark.GetLastStamp().GetWriter()
	return marked.Compare(report.Last.GetWriter()) > 0 && marked.Compare(e.record.Log.Writer) > 0
}

// isUnconvertedEndProven takes a record without a log. Only a current one can show that a lone replica had no peer.
func (e evidence) isUnconvertedEndProven() bool {
	written := slices.DeleteFunc(e.listWrittenHosts(), func(host ids.HostID) bool { return e.answers[host].Unconverted == nil })
	return len(written) >= diskrecord.MinCopyCount || e.isCommitted && (e.record.IsAcknowledgedFinal() || conversion.HasNoSecondOpinion(e.record, e.answers))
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

// isRecordConfirmed takes a record that may be outdated, so that its commit limit and its answers prove nothing. It needs one copy
// whose agent has not restarted since it was a member, or two copies.
func (e evidence) isRecordConfirmed(reports []diskcopy.Report) bool {
	if log := e.record.Log; log.IsOpen() {
		log.HasCommitLimit, log.Answers = false, nil
		statuses := e.listMemberStatuses(log)
		if len(log.Members) >= diskrecord.MinCopyCount {
			return statuses.CanDenyEntry(log)
		}
		answer, _ := statuses.GetAnswer(log, log.Members[0])
		return answer.IsFinal
	}
	hasRunningMember := slices.ContainsFunc(e.record.ListHosts(), func(host ids.HostID) bool {
		surveyed := e.answers[host].Copy
		return surveyed != nil && !surveyed.MayLackEntries && surveyed.LastMember != 0 && surveyed.LastMember == surveyed.Incarnation
	})
	return hasRunningMember || e.countIntactCopies(reports, diskrecord.Stamp{}) >= diskrecord.MinCopyCount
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
		statuses[host] = convertSurvey(*answer.Copy)
	}
	return statuses
}

func convertSurvey(surveyed diskprotocol.CopySurvey) diskprotocol.Status {
	status := diskprotocol.Status{Incarnation: surveyed.Incarnation, Applied: surveyed.Coverage.Applied, MayLackEntries: surveyed.MayLackEntries, Mark: surveyed.Mark}
	for _, pending := range surveyed.Pending {
		status.Pending = append(status.Pending, pending.Through)
	}
	return status
}
