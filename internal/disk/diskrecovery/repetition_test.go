package diskrecovery

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/diskprotocol"
)

// The surviving voter's record has the members 1 to 3. The replicas on hosts 1 and 2 have read a later one.
func TestRebuiltGroupKeepsTheEvidenceAgainstACopy(t *testing.T) {
	for name, changeRecord := range map[string]func(*diskrecord.Record){
		"later members": func(r *diskrecord.Record) {
			r.SetVersion++
			r.Log.Members = []diskrecord.Member{{Host: 3, Incarnation: 3}, {Host: 4, Incarnation: 4}}
		},
		"later commit limit": func(r *diskrecord.Record) { r.Log.CommitLimit = makeStamp(5) },
	} {
		rebuilt := diskrecord.NewLogRecord(1<<20, []ids.HostID{1, 2, 3, 4})
		rebuilt.Epoch, rebuilt.AttachCount, rebuilt.Log = 1, 1, diskrecord.Log{
			IsEnabled: true, Writer: makeStamp(1).GetWriter(), Start: makeStamp(2), HasCommitLimit: true,
			Members: []diskrecord.Member{{Host: 1, Incarnation: 1}, {Host: 2, Incarnation: 2}, {Host: 3, Incarnation: 3}},
		}
		latest, answers := rebuilt, map[ids.HostID]diskprotocol.HostSurvey{}
		changeRecord(&latest)
		for _, host := range []ids.HostID{1, 2} {
			surveyed := makeCopy(3)
			surveyed.LastMember, surveyed.Incarnation = ids.Incarnation(host), ids.Incarnation(host)
			answers[host] = diskprotocol.HostSurvey{Copy: &surveyed, Record: latest}
		}
		e := newEvidence(diskrecord.Record{}, diskprotocol.ErrDiskLost, answers)
		for _, epoch := range []ids.Epoch{1025, 2049, 3073} {
			selection := diskcopy.Selection{Epoch: epoch}
			if merge, err := e.selectMerge(selection); merge != nil || err != nil || !e.listReports()[0].IsStale {
				t.Errorf("%s, epoch %d: hasMerge is %t and the error is %v, expected only stale copies", name, epoch, merge != nil, err)
			}
			if err := diskrecord.Apply(&rebuilt, diskrecord.ApplyRecovery(e.buildChange(selection, nil, uint64(epoch), time.Time{}))); err != nil {
				t.Fatal(err)
			}
			e = newEvidence(rebuilt, nil, answers)
			if change, isResolved := e.planResolution(1, time.Time{}); isResolved {
				t.Errorf("%s, epoch %d: the disk continues by itself from %s, expected it to stay undecided", name, epoch, change.Acknowledged)
			}
		}
	}
}
