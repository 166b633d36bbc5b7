package takeover

import (
	"context"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
)

// PreserveLog lets the other replicas stand in for the members of a log that stays open. It sends them the pending entries, and
// returns the answers that record lacks, for diskrecord.AddAnswers. It does not disturb the writer, and a repetition completes it.
func PreserveLog(ctx context.Context, node diskpeers.Node, disk ids.VMID, record diskrecord.Record) []diskrecord.Answer {
	statuses, _ := node.PollReplicas(ctx, record, diskprotocol.StatusRequest{Disk: disk, MustSeal: true}, nil)
	a := attempt{node: node, disk: disk, record: record, statuses: statuses, committed: statuses.FindCommitPoint(record.Log)}
	receivers := slices.DeleteFunc(statuses.ListHosts(), func(host ids.HostID) bool { return record.Log.HasMember(host) || statuses[host].IsReadOnly })
	entries, _ := a.fetchEntries(ctx) // They are valid also if the end of the log is unknown.
	diskpeers.CollectResults(ctx, receivers, func(ctx context.Context, host ids.HostID) (struct{}, error) {
		for _, entry := range entries {
			if slices.Contains(statuses[host].Pending, entry.Stamp) {
				continue
			}
			if err := a.storeEntry(ctx, host, entry); err != nil {
				return struct{}{}, err
			}
		}
		return struct{}{}, nil
	}, func(map[ids.HostID]struct{}) bool { return false })
	return listNewAnswers(record, statuses)
}

// listNewAnswers returns what the members have said of the log that record lacks, and that cannot change.
func listNewAnswers(record diskrecord.Record, statuses diskpeers.Statuses) (answers []diskrecord.Answer) {
	for _, member := range record.Log.Members {
		answer, hasAnswered := statuses.GetAnswer(record.Log, member)
		_, isRecorded := record.Log.GetAnswer(member.Host)
		if mayStillCommit := answer.IsFinal && record.IsLogWritable(); hasAnswered && !isRecorded && !mayStillCommit {
			answers = append(answers, answer)
		}
	}
	return answers
}
