// Package takeover finds the end of a log whose writer may still run, and makes that end durable. These are steps 2 to 4
// of a takeover in package diskprotocol. A new writer and a leader that closes the log share them.
package takeover

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// The reasons for which an attempt must be repeated later.
var (
	// ErrEndUnknown means that the answers cannot rule out a committed entry after those that could be read.
	ErrEndUnknown = errors.New("too few members of the log have answered")
	// ErrTooFewReplicas means that the end is known, but too few replicas can store entries.
	ErrTooFewReplicas = errors.New("too few replicas can store the log")
)

// maxTransferBytes bounds the data of the entries in flight.
const maxTransferBytes = diskprotocol.MaxInFlightEntryCount * diskprotocol.MaxEntryBlockCount * replicastore.BlockSize

// Result is the outcome of RecoverLog.
type Result struct {
	// Statuses are the answers to the seal. They are also set with an error.
	Statuses diskpeers.Statuses
	// End is not before any committed entry, and Members have stored every entry up to it that may be uncommitted.
	End     diskrecord.Stamp
	Members []diskrecord.Member
	// Answers is set with ErrTooFewReplicas. The caller passes it to diskrecord.AddAnswers, so that the proof of the end
	// outlasts a restart of its members.
	Answers []diskrecord.Answer
}

// attempt is one execution of the steps under one version of the record.
type attempt struct {
	node     diskpeers.Node
	disk     ids.VMID
	record   diskrecord.Record
	statuses diskpeers.Statuses
	// committed is the highest stamp that is known to be committed.
	committed diskrecord.Stamp
}

// RecoverLog makes one attempt for the latest attachment of record. The caller passes the result to a command that expects
// the version of record. The error is diskrecord.ErrStaleEpoch if a replica knows of a later attachment.
func RecoverLog(ctx context.Context, node diskpeers.Node, disk ids.VMID, record diskrecord.Record) (Result, error) {
	statuses, errs := node.PollReplicas(ctx, record, diskprotocol.StatusRequest{Disk: disk, MustSeal: true}, func(statuses diskpeers.Statuses) bool {
		return statuses.CanDenyEntry(record.Log) && canStoreLog(record, selectMembers(record, statuses), node.IsExpiring)
	})
	result := Result{Statuses: statuses}
	if err := diskpeers.FindError(errs, diskrecord.ErrStaleEpoch); err != nil {
		return result, err
	}
	a := attempt{node: node, disk: disk, record: record, statuses: statuses, committed: statuses.FindCommitPoint(record.Log)}
	entries, err := a.fetchEntries(ctx)
	if err != nil {
		return result, err
	}
	if result.End = a.committed; len(entries) > 0 {
		result.End = entries[len(entries)-1].Stamp
	}
	if result.Members, err = a.storeEntries(ctx, entries); err != nil {
		result.Answers = listNewAnswers(record, statuses)
	}
	return result, err
}

func (a attempt) fetchEntries(ctx context.Context) ([]diskprotocol.Entry, error) {
	return collectEntries(a.record.Log, a.statuses, func(host ids.HostID, stamp diskrecord.Stamp) (diskprotocol.Entry, error) {
		return a.fetchEntry(ctx, host, stamp)
	})
}

// collectEntries returns the consecutive entries after the commit point that the replicas can supply. It also returns
// ErrEndUnknown unless those that lack the next entry can deny it. One that has it unreadable cannot.
func collectEntries(log diskrecord.Log, statuses diskpeers.Statuses, fetchEntry func(ids.HostID, diskrecord.Stamp) (diskprotocol.Entry, error),
) (entries []diskprotocol.Entry, err error) {
	for head := statuses.FindCommitPoint(log); ; {
		stamp, lacking := log.Writer.GetStampAfter(head), maps.Clone(statuses)
		var errs []error
		for _, host := range statuses.ListHosts() {
			if head == stamp || !log.IsOpen() || !slices.Contains(statuses[host].Pending, stamp) {
				continue
			}
			delete(lacking, host)
			if entry, err := fetchEntry(host, stamp); err != nil {
				errs = append(errs, err)
			} else {
				entries, head = append(entries, entry), stamp
			}
		}
		switch {
		case head == stamp:
		case lacking.CanDenyEntry(log):
			return entries, nil
		default:
			return entries, fmt.Errorf("entry %s may be committed: %w", stamp, errors.Join(append(errs, ErrEndUnknown)...))
		}
	}
}

// selectMembers returns the replicas that can store entries. Leaving and fragmented ones only complete the minimum.
func selectMembers(record diskrecord.Record, statuses diskpeers.Statuses) (members []diskrecord.Member) {
	var fallbacks []diskrecord.Member
	for _, replica := range record.Replicas {
		status, hasAnswered := statuses[replica.Host]
		switch member := (diskrecord.Member{Host: replica.Host, Incarnation: status.Incarnation}); {
		case !hasAnswered || status.IsReadOnly:
		case replica.IsLeaving || status.HoleCount >= diskprotocol.MaxHoleCount:
			fallbacks = append(fallbacks, member)
		default:
			members = append(members, member)
		}
	}
	if len(members) < record.GetMinMemberCount() {
		return append(members, fallbacks...)
	}
	return members
}

// canStoreLog reports whether members suffice. One of them must not be leaving, and a leaving one does not count if isExpiring holds for
// its host: the leader has found others that outlast it, and has to close the log before that host ends. It clears Replica.IsLeaving if it
// finds no such others any more.
func canStoreLog(record diskrecord.Record, members []diskrecord.Member, isExpiring func(ids.HostID) bool) bool {
	leaving, lastingCount, hasStayingMember := record.ListLeavingHosts(), 0, false
	for _, member := range members {
		isLeaving := slices.Contains(leaving, member.Host)
		if hasStayingMember = hasStayingMember || !isLeaving; !isLeaving || !isExpiring(member.Host) {
			lastingCount++
		}
	}
	return hasStayingMember && lastingCount >= record.GetMinMemberCount()
}

func (a attempt) limitTransfer(ctx context.Context, host ids.HostID) (context.Context, context.CancelFunc) {
	return a.node.LimitCall(ctx, host, diskpeers.CallTimeout+a.node.EstimateLinkTime(int64(len(a.record.Replicas))*maxTransferBytes))
}

func (a attempt) fetchEntry(ctx context.Context, host ids.HostID, stamp diskrecord.Stamp) (diskprotocol.Entry, error) {
	ctx, cancel := a.limitTransfer(ctx, host)
	defer cancel()
	response, err := diskprotocol.EntryMethod.Call(ctx, a.node.Transport, host, replicastore.EncodeMessage(diskprotocol.EntryRequest{Disk: a.disk, Stamp: stamp}, nil))
	if err != nil {
		return diskprotocol.Entry{}, fmt.Errorf("host %s: %w", host, err)
	}
	entry, blocks, err := replicastore.DecodeMessage[diskprotocol.Entry](response)
	entry.Blocks = blocks
	return entry, err
}

// storeEntries returns the members that have stored entries, each in the incarnation that answered the seal.
func (a attempt) storeEntries(ctx context.Context, entries []diskprotocol.Entry) ([]diskrecord.Member, error) {
	var hosts []ids.HostID
	candidates := selectMembers(a.record, a.statuses)
	for _, member := range candidates {
		hosts = append(hosts, member.Host)
	}
	selectStored := func(stored map[ids.HostID]bool) []diskrecord.Member {
		return slices.DeleteFunc(slices.Clone(candidates), func(member diskrecord.Member) bool { return !stored[member.Host] })
	}
	stored, _ := diskpeers.CollectResults(ctx, hosts, func(ctx context.Context, host ids.HostID) (bool, error) {
		for _, entry := range entries {
			if err := a.storeEntry(ctx, host, entry); err != nil {
				return false, err
			}
		}
		return true, nil
	}, func(stored map[ids.HostID]bool) bool {
		return canStoreLog(a.record, selectStored(stored), a.node.IsExpiring)
	})
	members := selectStored(stored)
	if !canStoreLog(a.record, members, a.node.IsExpiring) {
		return members, fmt.Errorf("%d replicas have the end of the log, expected %d that are not about to end, of which one is not leaving: %w",
			len(members), a.record.GetMinMemberCount(), ErrTooFewReplicas)
	}
	return members, nil
}

func (a attempt) storeEntry(ctx context.Context, host ids.HostID, entry diskprotocol.Entry) error {
	ctx, cancel := a.limitTransfer(ctx, host)
	defer cancel()
	part := diskprotocol.NewAppend(a.disk, a.record, a.committed)
	part.Entry = entry
	request := diskprotocol.EncodeAppend(part)
	response, err := diskprotocol.AppendMethod.Call(ctx, a.node.Transport, host, request.Bytes)
	if err != nil {
		return err
	}
	return diskprotocol.ValidateAppendResponse(response, a.statuses[host].Incarnation)
}
