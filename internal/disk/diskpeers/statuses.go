package diskpeers

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// minStragglerWait is the least time for which CollectResults waits for the remaining hosts once the results suffice.
const minStragglerWait = 100 * time.Millisecond

// Statuses has the status of each replica that has answered.
type Statuses map[ids.HostID]diskprotocol.Status

// CollectResults runs call for all hosts concurrently, and returns the results and the errors by host. Once isSufficient
// holds, it waits for the other hosts only as long again as that took. The calls that it abandons are in neither map.
func CollectResults[Result any](ctx context.Context, hosts []ids.HostID, call func(context.Context, ids.HostID) (Result, error),
	isSufficient func(map[ids.HostID]Result) bool,
) (map[ids.HostID]Result, map[ids.HostID]error) {
	type outcome struct {
		host   ids.HostID
		result Result
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, outcomes := time.Now(), make(chan outcome, len(hosts))
	for _, host := range hosts {
		go func() {
			result, err := call(ctx, host)
			outcomes <- outcome{host, result, err}
		}()
	}
	results, errs := make(map[ids.HostID]Result), make(map[ids.HostID]error)
	var expired <-chan time.Time
	for range hosts {
		select {
		case ended := <-outcomes:
			if ended.err != nil {
				errs[ended.host] = ended.err
			} else if results[ended.host] = ended.result; expired == nil && isSufficient(results) {
				expired = time.After(max(time.Since(startTime), minStragglerWait))
			}
		case <-expired:
			return results, errs
		}
	}
	return results, errs
}

// PollReplicas sends request to all replicas of record; see CollectResults. A nil isSufficient waits for all of them.
func (n Node) PollReplicas(ctx context.Context, record diskrecord.Record, request diskprotocol.StatusRequest, isSufficient func(Statuses) bool) (Statuses, map[ids.HostID]error) {
	request.Version, request.BranchID, request.SizeBytes = record.GetVersion(), record.GetBranchID(), record.SizeBytes
	return CollectResults(ctx, record.ListHosts(), func(ctx context.Context, host ids.HostID) (diskprotocol.Status, error) {
		return CallHost(ctx, n, diskprotocol.StatusMethod, host, request)
	}, func(statuses map[ids.HostID]diskprotocol.Status) bool {
		return isSufficient != nil && isSufficient(statuses)
	})
}

// ListHosts returns the hosts that have answered, in ascending order.
func (s Statuses) ListHosts() []ids.HostID { return slices.Sorted(maps.Keys(s)) }

// FindError returns an element of errs that matches target, or nil.
func FindError(errs map[ids.HostID]error, target error) error {
	for _, err := range errs {
		if errors.Is(err, target) {
			return err
		}
	}
	return nil
}

// CanDenyEntry reports whether an entry of the open log is uncommitted if none of s has it. That takes one member in its
// recorded incarnation, one beside a replica that has reached the commit limit, or two restarted ones, of which at most one can have
// been rolled back together with its mark. A log of one member has no second opinion. An answer, live or recorded, counts once any
// replica has reached its head.
func (s Statuses) CanDenyEntry(log diskrecord.Log) bool {
	furthest := log.Start
	for _, status := range s {
		furthest = replicastore.GetLaterStamp(furthest, findHead(status, log))
	}
	denialCount, isFenced := 0, false
	for _, member := range log.Members {
		live, hasAnswered := s.GetAnswer(log, member)
		recorded, isRecorded := log.GetAnswer(member.Host)
		// The answer of a member also proves that the writer can no longer read, so the limit alone does not suffice.
		isFenced = isFenced || hasAnswered || isRecorded
		hasAnswered, isRecorded = hasAnswered && !furthest.IsBefore(live.Head), isRecorded && !furthest.IsBefore(recorded.Head)
		switch {
		case hasAnswered && live.IsFinal, isRecorded && recorded.IsFinal:
			return true
		case hasAnswered, isRecorded:
			denialCount++
		}
	}
	isConfirmedByLimit := isFenced && log.HasCommitLimit && !furthest.IsBefore(log.CommitLimit)
	return isConfirmedByLimit || denialCount >= min(len(log.Members), diskrecord.MinCopyCount)
}

// GetAnswer returns false if member has not answered, or cannot deny an entry. The head includes the entries that only its mark still names.
func (s Statuses) GetAnswer(log diskrecord.Log, member diskrecord.Member) (diskrecord.Answer, bool) {
	status, hasAnswered := s[member.Host]
	mark := status.Mark
	if !hasAnswered || status.MayLackEntries && mark.IsZero() || mark.GetLastStamp().GetWriter().Compare(log.Writer) > 0 {
		return diskrecord.Answer{}, false
	}
	head := replicastore.GetLaterStamp(findHead(status, log), findHead(diskprotocol.Status{Applied: mark.Committed, Pending: mark.Pending}, log))
	return diskrecord.Answer{Host: member.Host, Head: head, IsFinal: status.Incarnation == member.Incarnation && !status.MayLackEntries}, true
}

// FindCommitPoint returns the latest stamp of log that one of s knows to be committed.
func (s Statuses) FindCommitPoint(log diskrecord.Log) diskrecord.Stamp {
	committed := log.Start
	for _, status := range s {
		committed = replicastore.GetLaterStamp(committed, getCommitPoint(status, log))
	}
	return committed
}

func getCommitPoint(status diskprotocol.Status, log diskrecord.Log) diskrecord.Stamp {
	if !log.IsOpen() || status.Applied.GetWriter() != log.Writer {
		return log.Start
	}
	return replicastore.GetLaterStamp(log.Start, status.Applied)
}

// findHead returns the last of the consecutive entries of status.
func findHead(status diskprotocol.Status, log diskrecord.Log) diskrecord.Stamp {
	head := getCommitPoint(status, log)
	for slices.Contains(status.Pending, log.Writer.GetStampAfter(head)) {
		head = log.Writer.GetStampAfter(head)
	}
	return head
}

// IsHistoryMissing reports whether some committed writes are on no replica of record that has answered, nor in its checkpoint. The loss
// of single blocks does not count: their reads fail alone.
func (s Statuses) IsHistoryMissing(record diskrecord.Record) bool {
	return len(record.Replicas) > 0 && !slices.ContainsFunc(record.Replicas, func(replica diskrecord.Replica) bool {
		status, hasAnswered := s[replica.Host]
		return hasAnswered && (!status.IsFillBlocked || status.HasOnlyLostBlocksAsHoles(len(s) == len(record.Replicas)))
	})
}
