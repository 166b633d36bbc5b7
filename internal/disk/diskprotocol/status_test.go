package diskprotocol

import (
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

func TestReplicaReplacesACopyOnlyWithItsWritesAfterTheLogStart(t *testing.T) {
	const member, nonmember ids.HostID = 1, 2
	stampAt := func(sequence uint64) diskrecord.Stamp { return diskrecord.Stamp{Epoch: 1, Sequence: sequence} }
	makeStatus := func(incarnation ids.Incarnation, applied, completeThrough uint64) Status {
		return Status{Incarnation: incarnation, Applied: stampAt(applied), CompleteThrough: stampAt(completeThrough)}
	}
	withEntry := func(status Status) Status {
		status.Pending = []diskrecord.Stamp{stampAt(12)}
		return status
	}
	record, backed := makeBackedReplica()
	record.Log.Writer, record.Log.Members = record.Log.Start.GetWriter(), []diskrecord.Member{{Host: member, Incarnation: 1}}
	advancedBacked := backed
	advancedBacked.Applied = stampAt(12)
	deleted := Status{Applied: stampAt(11), Pending: []diskrecord.Stamp{stampAt(12)}}
	for name, test := range map[string]struct {
		host            ids.HostID
		status, deleted Status
		expected        bool
	}{
		"no later write":             {nonmember, makeStatus(1, 9, 9), Status{Applied: stampAt(9)}, true},
		"nonmember at the start":     {nonmember, makeStatus(1, 9, 9), deleted, false},
		"nonmember before the entry": {nonmember, makeStatus(1, 11, 11), deleted, false},
		"current nonmember":          {nonmember, makeStatus(1, 12, 12), deleted, true},
		"nonmember with a hole":      {nonmember, makeStatus(1, 12, 9), deleted, false},
		"backed at the start":        {nonmember, backed, deleted, false},
		"current and backed":         {nonmember, advancedBacked, deleted, true},
		"member":                     {member, withEntry(makeStatus(1, 11, 11)), deleted, true},
		"member without the entry":   {member, makeStatus(1, 11, 11), deleted, false},
		"member with a hole":         {member, withEntry(makeStatus(1, 11, 9)), deleted, false},
		"restarted member":           {member, withEntry(makeStatus(2, 11, 11)), deleted, false},
	} {
		if actual := test.status.HasLaterWrites(record, test.host, test.deleted.GetLastStamp(record)); actual != test.expected {
			t.Errorf("%s: HasLaterWrites is %t, expected %t", name, actual, test.expected)
		}
	}
}
