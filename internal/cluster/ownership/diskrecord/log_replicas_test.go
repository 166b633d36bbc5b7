package diskrecord

import (
	"errors"
	"slices"
	"testing"

	"evac/internal/base/ids"
)

func TestReplicaListChangesKeepMembersAndTwoReplicas(t *testing.T) {
	type hosts = []ids.HostID
	initial := NewLogRecord(1<<20, hosts{1, 2, 3})
	initial.Log.Members, initial.Log.Start = []Member{{Host: 1, Incarnation: 1}, {Host: 2, Incarnation: 1}}, Stamp{Epoch: 1, Sequence: 9}
	initial.Checkpoints.Latest = Checkpoint{Version: 1, Stamp: Stamp{Epoch: 1, Sequence: 5}}
	version := initial.GetVersion()
	deleteBesideBacked := func(backing uint64) Command {
		stamp := Stamp{Epoch: 1, Sequence: backing}
		return DeleteReplicas(version, []CopyReport{{Host: 1, Backing: stamp}, {Host: 2, Backing: stamp}}, 3)
	}
	for name, test := range map[string]struct {
		preparation, command Command
		listed, former       hosts
		err                  error
	}{
		"order":                     {command: OrderReplicas(version, hosts{3, 4, 1, 2}), listed: hosts{3, 4, 1, 2}},
		"order without a replica":   {command: OrderReplicas(version, hosts{1, 2}), err: ErrInvalidCommand},
		"order with a duplicate":    {command: OrderReplicas(version, hosts{1, 2, 3, 3}), err: ErrInvalidCommand},
		"forget":                    {command: ForgetReplica(version, 3), listed: hosts{1, 2}, former: hosts{3}},
		"forget a member":           {command: ForgetReplica(version, 1), err: ErrTooFewCopies},
		"backed copies":             {command: deleteBesideBacked(5), listed: hosts{1, 2}, former: hosts{3}},
		"hole after the checkpoint": {command: deleteBesideBacked(6), err: ErrTooFewCopies},
		"lost object":               {preparation: RequestRewrite(1), command: deleteBesideBacked(5), err: ErrTooFewCopies},
	} {
		record := initial
		_ = Apply(&record, test.preparation) // The zero command is rejected.
		err := Apply(&record, test.command)
		if !errors.Is(err, test.err) || err == nil && (!slices.Equal(record.ListHosts(), test.listed) || !slices.Equal(record.FormerHosts, test.former)) {
			t.Errorf("%s: error is %v, with the replicas %v and the former hosts %v", name, err, record.ListHosts(), record.FormerHosts)
		}
	}
}
