package conversion

import (
	"errors"
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// makeStamp returns a batch of the first writer of epoch, whose attachment has the number 0.
func makeStamp(epoch ids.Epoch, number uint64) diskrecord.Stamp {
	return diskrecord.Stamp{Epoch: epoch, Sequence: 1<<replicastore.WriterShift + number}
}

// reportWhole describes a replica of epoch 1 without a gap.
func reportWhole(acknowledged, progress uint64) Report {
	return Report{State: replicastore.State{Acknowledged: makeStamp(1, acknowledged), Progress: makeStamp(1, progress)}}
}

// reportTail describes a new replica that has the batches after base.
func reportTail(base, progress uint64) Report {
	report := reportWhole(base, progress)
	report.State.Base, report.State.First, report.State.Rebuilding, report.State.IsFollowingChain = makeStamp(1, base), makeStamp(1, base+1), true, true
	return report
}

func modifyValue[Value any](value Value, modify func(*Value)) Value {
	modify(&value)
	return value
}

// makeRecord lists the hosts from 1 on, of which the first completeCount are complete.
func makeRecord(completeCount, rebuildingCount int) diskrecord.Record {
	record := diskrecord.Record{Epoch: 1, AttachCount: 1}
	for index := range completeCount + rebuildingCount {
		record.Replicas = append(record.Replicas, diskrecord.Replica{Host: ids.HostID(index + 1), Complete: index < completeCount})
	}
	return record
}

func TestDecide(t *testing.T) {
	type reports = map[ids.HostID]Report
	three := makeRecord(3, 0)
	detached := modifyValue(three, func(r *diskrecord.Record) { r.Detached, r.Acknowledged = true, makeStamp(1, 7) })
	recovered := modifyValue(makeRecord(2, 1), func(r *diskrecord.Record) { r.Epoch, r.Acknowledged = 1+replicastore.RecoveryEpochGap, makeStamp(1, 5) })
	behindMark := modifyValue(reportWhole(4, 5), func(r *Report) { r.HighWaterMark.Progress = makeStamp(1, 6) })
	damaged := modifyValue(reportWhole(4, 5), func(r *Report) { r.State.MayLackRecords = true })
	duplicate := modifyValue(reportWhole(4, 5), func(r *Report) { r.State.IsUnconfirmed = true })
	for name, test := range map[string]struct {
		record        diskrecord.Record
		reports       reports
		expectedEnd   uint64
		expectedHosts []ids.HostID
		expectedErr   error
	}{
		"two replicas have the end":               {record: three, reports: reports{1: reportWhole(4, 5), 2: reportWhole(4, 7), 3: reportWhole(4, 6)}, expectedEnd: 6},
		"either of two may be rolled back":        {record: three, reports: reports{1: reportWhole(4, 5), 2: reportWhole(4, 7)}, expectedEnd: 7},
		"one answer":                              {record: three, reports: reports{1: reportWhole(4, 5)}, expectedErr: ErrEndUnknown},
		"one answer beside missing replicas":      {record: three, reports: reports{1: reportWhole(4, 5), 2: {IsMissing: true}, 3: {IsMissing: true}}, expectedErr: ErrEndUnknown},
		"the only complete replica":               {record: makeRecord(1, 1), reports: reports{1: reportWhole(4, 5), 2: {IsMissing: true}}, expectedEnd: 5},
		"one answer beside its own duplicate":     {record: three, reports: reports{1: reportWhole(4, 5), 2: duplicate}, expectedErr: ErrEndUnknown},
		"one answer at the final stamp":           {record: detached, reports: reports{1: reportWhole(6, 7)}, expectedEnd: 7},
		"one answer before the final stamp":       {record: detached, reports: reports{1: reportWhole(5, 6)}, expectedErr: ErrHistoryMissing},
		"former copy at the final stamp":          {record: detached, reports: reports{4: reportWhole(6, 7)}, expectedEnd: 7, expectedHosts: []ids.HostID{4}},
		"two exposed rollbacks":                   {record: three, reports: reports{1: reportWhole(1, 2), 2: reportWhole(1, 2), 3: reportWhole(4, 5)}, expectedEnd: 5},
		"two are behind their high-water marks":   {record: three, reports: reports{1: behindMark, 2: behindMark, 3: reportWhole(4, 6)}, expectedEnd: 6},
		"all are behind their high-water marks":   {record: three, reports: reports{1: behindMark, 2: behindMark, 3: behindMark}, expectedErr: ErrEndUnknown},
		"two may lack records":                    {record: three, reports: reports{1: damaged, 2: damaged, 3: reportWhole(4, 6)}, expectedEnd: 6},
		"the only replica may lack records":       {record: makeRecord(1, 0), reports: reports{1: damaged}, expectedErr: ErrEndUnknown},
		"a replica without a gap is preferred":    {record: makeRecord(1, 2), reports: reports{1: reportWhole(4, 7), 2: reportTail(4, 5), 3: reportTail(4, 6)}, expectedEnd: 7},
		"tail holders without the older blocks":   {record: makeRecord(1, 2), reports: reports{2: reportTail(4, 6), 3: reportTail(4, 6)}, expectedErr: ErrHistoryMissing},
		"tail holders and a former copy":          {record: makeRecord(1, 2), reports: reports{2: reportTail(4, 6), 3: reportTail(4, 6), 4: reportWhole(2, 4)}, expectedEnd: 6, expectedHosts: []ids.HostID{4}},
		"a former copy before the gap's end":      {record: makeRecord(1, 2), reports: reports{2: reportTail(4, 6), 3: reportTail(4, 6), 4: reportWhole(2, 3)}, expectedErr: ErrHistoryMissing},
		"forks from before a recovery are unused": {record: recovered, reports: reports{1: reportWhole(4, 5), 2: reportWhole(4, 5), 3: reportWhole(8, 9), 4: reportWhole(8, 9)}, expectedEnd: 5},
		"tail holders and a checkpoint": {
			record:  modifyValue(makeRecord(1, 2), func(r *diskrecord.Record) { r.Checkpoints.Latest.Stamp = makeStamp(1, 4) }),
			reports: reports{2: reportTail(4, 6), 3: reportTail(4, 6)}, expectedEnd: 6,
		},
		"volumes from earlier memberships": {
			record:  modifyValue(makeRecord(3, 0), func(r *diskrecord.Record) { r.Replicas[0].JoinVersion, r.Replicas[1].JoinVersion = 5, 6 }),
			reports: reports{1: reportWhole(1, 2), 2: reportWhole(1, 2)}, expectedErr: ErrEndUnknown,
		},
	} {
		t.Run(name, func(t *testing.T) {
			decision, err := Decide(test.record, test.reports)
			if !errors.Is(err, test.expectedErr) || err == nil && (decision.Conversion.End != makeStamp(1, test.expectedEnd) || !slices.Equal(decision.AddedHosts, test.expectedHosts)) {
				t.Errorf("the decision is %+v, %v; expected the end %d, the hosts %v and %v", decision, err, test.expectedEnd, test.expectedHosts, test.expectedErr)
			}
		})
	}
}

func TestPlanReplica(t *testing.T) {
	type state = replicastore.State
	ordinary := diskrecord.Conversion{End: makeStamp(3, 9), CommitPoints: []diskrecord.Stamp{makeStamp(1, 20), makeStamp(3, 9)}}
	recovered := modifyValue(ordinary, func(c *diskrecord.Conversion) { c.FirstEpoch = 3 })
	resync := state{Progress: makeStamp(3, 9), Acknowledged: makeStamp(3, 8), Base: makeStamp(3, 2), First: makeStamp(3, 3)}
	resync.GapStart.Stamp = makeStamp(2, 7)
	for name, test := range map[string]struct {
		conversion                      diskrecord.Conversion
		state                           state
		isListed, isExpectedToStay      bool
		expectedPrefix, expectedApplied diskrecord.Stamp
	}{
		"up to a commit point":             {ordinary, reportWhole(18, 22).State, false, false, makeStamp(1, 20), makeStamp(1, 20)},
		"up to the acknowledged batch":     {ordinary, state{Acknowledged: makeStamp(2, 6), Progress: makeStamp(2, 7)}, false, false, makeStamp(2, 6), makeStamp(2, 6)},
		"head of an unfinished attachment": {ordinary, state{Acknowledged: makeStamp(1, 21), Progress: makeStamp(2, 0)}, false, false, makeStamp(1, 20), makeStamp(1, 20)},
		"resync from an unlisted writer":   {ordinary, resync, true, false, makeStamp(2, 3), makeStamp(3, 9)},
		"resync across a recovery":         {recovered, resync, true, false, diskrecord.Stamp{}, makeStamp(3, 9)},
		"listed fork":                      {recovered, reportWhole(30, 31).State, true, false, makeStamp(1, 20), makeStamp(1, 20)},
		"unlisted fork":                    {conversion: recovered, state: reportWhole(30, 31).State, isExpectedToStay: true},
		"another recovery":                 {conversion: ordinary, state: modifyValue(resync, func(s *state) { s.Lineage.BranchID = 7 }), isExpectedToStay: true},
		"acknowledged after the end":       {conversion: ordinary, state: state{Acknowledged: makeStamp(3, 10), Progress: makeStamp(3, 11)}, isListed: true, isExpectedToStay: true},
	} {
		t.Run(name, func(t *testing.T) {
			plan, isConvertible := PlanReplica(test.conversion, test.state, test.isListed)
			if isConvertible == test.isExpectedToStay || isConvertible && (plan.PrefixEnd != test.expectedPrefix || plan.Applied != test.expectedApplied) {
				t.Errorf("the plan is %+v, %t; expected the prefix %s and the applied stamp %s", plan, isConvertible, test.expectedPrefix, test.expectedApplied)
			}
		})
	}
}
