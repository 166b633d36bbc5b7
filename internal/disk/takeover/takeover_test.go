package takeover

import (
	"errors"
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
)

func makeStamp(number int) (stamp diskrecord.Stamp) {
	for range number {
		stamp = diskrecord.Writer{Epoch: 1, AttachCount: 1}.GetStampAfter(stamp)
	}
	return stamp
}

func makeStatus(incarnation ids.Incarnation, applied int, pending ...int) diskprotocol.Status {
	status := diskprotocol.Status{Incarnation: incarnation, Applied: makeStamp(applied)}
	for _, number := range pending {
		status.Pending = append(status.Pending, makeStamp(number))
	}
	return status
}

func TestEndOfTheLog(t *testing.T) {
	const recorded, restarted, unknownEnd = 1, 2, -1
	exposed := makeStatus(restarted, 2)
	exposed.MayLackEntries = true
	rolledBack := exposed
	rolledBack.Mark = diskprotocol.EntryMark{Committed: makeStamp(3), Pending: []diskrecord.Stamp{makeStamp(4), makeStamp(6)}}
	restored := makeStatus(restarted, 3) // No high-water mark exposes it.
	restored.Mark = rolledBack.Mark
	for name, test := range map[string]struct {
		memberCount int
		statuses    diskpeers.Statuses
		// unreadableHost cannot supply entry 4.
		unreadableHost ids.HostID
		expectedEnd    int
	}{
		"closed log":                        {0, nil, 0, 2},
		"no answer":                         {3, nil, 0, unknownEnd},
		"one member in its incarnation":     {3, diskpeers.Statuses{1: makeStatus(recorded, 1, 2, 3, 4)}, 0, 4},
		"one restarted member":              {3, diskpeers.Statuses{1: makeStatus(restarted, 2, 3)}, 0, unknownEnd},
		"two restarted members":             {3, diskpeers.Statuses{1: makeStatus(restarted, 0), 2: makeStatus(restarted, 3, 4)}, 0, 4},
		"one of two is known to be behind":  {3, diskpeers.Statuses{1: exposed, 2: makeStatus(restarted, 3, 4)}, 0, unknownEnd},
		"one of two is the rolled-back one": {3, diskpeers.Statuses{1: rolledBack, 2: makeStatus(restarted, 3, 4)}, 0, 4},
		"both are before its earlier state": {3, diskpeers.Statuses{1: rolledBack, 2: makeStatus(restarted, 3)}, 0, unknownEnd},
		"two are rolled back":               {3, diskpeers.Statuses{1: rolledBack, 2: rolledBack}, 0, unknownEnd},
		"two lack only the last entry":      {3, diskpeers.Statuses{1: restored, 2: restored}, 0, unknownEnd},
		"the second answer is no member":    {2, diskpeers.Statuses{1: makeStatus(restarted, 2), 3: makeStatus(recorded, 2)}, 0, unknownEnd},
		"the only member has restarted":     {1, diskpeers.Statuses{1: makeStatus(restarted, 2, 3)}, 0, 3},
		"an entry after a gap":              {3, diskpeers.Statuses{1: makeStatus(recorded, 2, 3, 5)}, 0, 3},
		"entries from several members":      {3, diskpeers.Statuses{1: makeStatus(recorded, 2, 3, 5), 2: makeStatus(recorded, 2, 4)}, 0, 5},
		"an unreadable entry":               {3, diskpeers.Statuses{1: makeStatus(recorded, 3, 4)}, 1, unknownEnd},
		"another member supplies it":        {3, diskpeers.Statuses{1: makeStatus(recorded, 3, 4), 2: makeStatus(restarted, 3, 4)}, 1, 4},
		"another member denies it":          {3, diskpeers.Statuses{1: makeStatus(recorded, 3, 4), 2: makeStatus(recorded, 3)}, 1, 3},
		"a restarted member cannot":         {3, diskpeers.Statuses{1: makeStatus(recorded, 3, 4), 2: makeStatus(restarted, 3)}, 1, unknownEnd},
	} {
		log := diskrecord.Log{Writer: makeStamp(1).GetWriter(), Start: makeStamp(2)}
		for host := range ids.HostID(test.memberCount) {
			log.Members = append(log.Members, diskrecord.Member{Host: host + 1, Incarnation: recorded})
		}
		entries, err := collectEntries(log, test.statuses, func(host ids.HostID, stamp diskrecord.Stamp) (diskprotocol.Entry, error) {
			if host == test.unreadableHost && stamp == makeStamp(4) {
				return diskprotocol.Entry{}, errors.New("unreadable")
			}
			return diskprotocol.Entry{Stamp: stamp}, nil
		})
		end := test.statuses.FindCommitPoint(log)
		for _, entry := range entries {
			if end = log.Writer.GetStampAfter(end); entry.Stamp != end {
				t.Errorf("%s: entry has stamp %s, expected %s", name, entry.Stamp, end)
			}
		}
		if errors.Is(err, ErrEndUnknown) != (test.expectedEnd == unknownEnd) || err == nil && end != makeStamp(test.expectedEnd) {
			t.Errorf("%s: end is %s with error %v, expected entry %d", name, end, err, test.expectedEnd)
		}
	}
}

func TestRestartedMemberIsTrustedOnlyAtTheCommitLimit(t *testing.T) {
	log := diskrecord.Log{
		Writer: makeStamp(1).GetWriter(), Start: makeStamp(2), Members: []diskrecord.Member{{Host: 1, Incarnation: 1}, {Host: 2, Incarnation: 1}},
		HasCommitLimit: true, CommitLimit: makeStamp(4),
	}
	for name, test := range map[string]struct {
		status    diskprotocol.Status
		isTrusted bool
	}{
		"applied":          {makeStatus(2, 4), true},
		"pending":          {makeStatus(2, 0, 3, 4), true},
		"after the limit":  {makeStatus(2, 3, 4, 5), true},
		"before the limit": {makeStatus(2, 2, 3), false},
		"after a gap":      {makeStatus(2, 2, 4), false},
	} {
		if isTrusted := (diskpeers.Statuses{1: test.status}).CanDenyEntry(log); isTrusted != test.isTrusted {
			t.Errorf("%s: CanDenyEntry is %t", name, isTrusted)
		}
	}
}

func TestRecordedAnswerCountsLikeItsMemberOnceAReplicaHasReachedIt(t *testing.T) {
	const nonmember = 3
	final, restarted := diskrecord.Answer{Host: 1, Head: makeStamp(4), IsFinal: true}, diskrecord.Answer{Host: 1, Head: makeStamp(4)}
	for name, test := range map[string]struct {
		answer         diskrecord.Answer
		hasCommitLimit bool
		statuses       diskpeers.Statuses
		canDeny        bool
	}{
		"final":                     {final, false, diskpeers.Statuses{nonmember: makeStatus(2, 3, 4)}, true},
		"before its head":           {final, false, diskpeers.Statuses{nonmember: makeStatus(2, 3)}, false},
		"restarted":                 {restarted, false, diskpeers.Statuses{nonmember: makeStatus(2, 4)}, false},
		"beside its own member":     {restarted, false, diskpeers.Statuses{1: makeStatus(2, 4)}, false},
		"beside the other member":   {restarted, false, diskpeers.Statuses{2: makeStatus(2, 3), nonmember: makeStatus(2, 4)}, true},
		"at the commit limit":       {restarted, true, diskpeers.Statuses{nonmember: makeStatus(2, 4)}, true},
		"the limit without members": {diskrecord.Answer{}, true, diskpeers.Statuses{nonmember: makeStatus(2, 4)}, false},
	} {
		log := diskrecord.Log{
			Writer: makeStamp(1).GetWriter(), Start: makeStamp(2), Members: []diskrecord.Member{{Host: 1, Incarnation: 1}, {Host: 2, Incarnation: 1}},
			HasCommitLimit: test.hasCommitLimit, CommitLimit: makeStamp(4), Answers: []diskrecord.Answer{test.answer},
		}
		if canDeny := test.statuses.CanDenyEntry(log); canDeny != test.canDeny {
			t.Errorf("%s: CanDenyEntry is %t", name, canDeny)
		}
	}
}

func TestLeavingAndFragmentedReplicasOnlyCompleteTheMinimum(t *testing.T) {
	record := diskrecord.NewLogRecord(1<<20, []ids.HostID{1, 2, 3, 4, 5})
	record.Replicas[0].IsLeaving = true
	statuses := diskpeers.Statuses{1: {}, 2: {HoleCount: diskprotocol.MaxHoleCount}, 3: {IsReadOnly: true}, 4: {}, 5: {}}
	for _, expected := range [][]diskrecord.Member{{{Host: 4}, {Host: 5}}, {{Host: 4}, {Host: 1}, {Host: 2}}} {
		if members := selectMembers(record, statuses); !slices.Equal(members, expected) {
			t.Errorf("the members are %v, expected %v", members, expected)
		}
		delete(statuses, 5)
	}
}

func TestLeavingReplicasAloneAndExpiringOnesStoreNoLog(t *testing.T) {
	record := diskrecord.NewLogRecord(1<<20, []ids.HostID{1, 2, 3, 4})
	record.Replicas[0].IsLeaving, record.Replicas[1].IsLeaving = true, true
	isExpiring := func(host ids.HostID) bool { return host == 2 || host == 4 }
	for hosts, expected := range map[[2]ids.HostID]bool{{1, 2}: false, {1, 3}: true, {2, 3}: false, {3, 4}: true} {
		if actual := canStoreLog(record, []diskrecord.Member{{Host: hosts[0]}, {Host: hosts[1]}}, isExpiring); actual != expected {
			t.Errorf("canStoreLog is %t for hosts %v, expected %t", actual, hosts, expected)
		}
	}
}
