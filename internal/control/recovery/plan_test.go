package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/replicastore"
)

const testDiskBytes = 1 << 20

// makeStamp returns the stamp of a write of the first writer.
func makeStamp(sequence uint64) diskrecord.Stamp {
	return diskrecord.Stamp{Epoch: 1, Sequence: sequence}
}

// makeReplica returns a replica of the first branch, which knows that all of its writes were acknowledged.
func makeReplica(host ids.HostID, last uint64) diskcopy.Report {
	return advanceReport(diskcopy.Report{Host: host, SizeBytes: testDiskBytes}, makeStamp(last))
}

// advanceReport gives report every write up to last.
func advanceReport(report diskcopy.Report, last diskrecord.Stamp) diskcopy.Report {
	report.Last, report.LastValue, report.Acknowledged, report.FenceEpoch = last, last, last, last.Epoch
	report.Coverage = coverage.Coverage{Applied: last}
	return report
}

func makeCheckpoint(version, last uint64) diskcopy.Report {
	report := makeReplica(0, last)
	report.Checkpoint = diskrecord.Checkpoint{Version: version, Manifest: fmt.Sprint(version), Stamp: report.Last}
	return report
}

// moveToBranch gives report one write after a recovery that has continued from the write end.
func moveToBranch(report diskcopy.Report, branchID, end uint64) diskcopy.Report {
	report.Lineage = replicastore.Lineage{BranchID: branchID}
	report.Lineage.Ancestors[0] = replicastore.Branch{End: makeStamp(end)}
	return advanceReport(report, diskrecord.Stamp{Epoch: epochGap + ids.Epoch(branchID), Sequence: 1})
}

// makeEvidence returns that of a running VM whose three groups have lost their majorities, with one replica on host-1.
func makeEvidence() *Evidence {
	e := &Evidence{
		Record:            vmrecord.Record{ID: 9, Spec: vmrecord.Spec{Name: "lobby", DiskBytes: testDiskBytes}, ChangeCount: 3, Epoch: 1, LastEpoch: 1, Booted: true, BootID: 1},
		UnavailableGroups: vmGroupKinds,
		Disk:              diskcopy.Survey{Replicas: []diskcopy.Report{makeReplica(1, 10)}, HasRecord: true, Epoch: 1},
		LiveAgents:        []ids.HostID{1, 2, 3, 4},
		HostNames:         map[ids.HostID]string{},
	}
	for host := range ids.HostID(9) {
		e.HostNames[host] = fmt.Sprintf("host-%d", uint64(host))
	}
	return e
}

func addReplicas(reports ...diskcopy.Report) func(*Evidence) {
	return func(e *Evidence) { e.Disk.Replicas = append(e.Disk.Replicas, reports...) }
}

func addCheckpoints(reports ...diskcopy.Report) func(*Evidence) {
	return func(e *Evidence) { e.Bucket.Checkpoints = reports }
}

func addHole(report diskcopy.Report, after, through uint64) diskcopy.Report {
	hole := coverage.Interval{Through: makeStamp(through)}
	if after > 0 {
		hole.After = makeStamp(after)
	}
	report.Coverage.Holes = coverage.NewDiskSet(hole)
	return report
}

func getSourceName(e *Evidence, plan Plan) string {
	if plan.Disk == nil || plan.Disk.Source == nil {
		return ""
	}
	return e.getCopyName(*plan.Disk.Source)
}

func TestComputePlanChoosesActionAndSource(t *testing.T) {
	type change = func(*Evidence)
	silenceHost := func(e *Evidence) { e.Disk.SilentHosts = []ids.HostID{2} }
	silenceStore := func(e *Evidence) { e.Bucket.Failure = "timeout" }
	damageStore := func(e *Evidence) { e.Bucket.Damage = "the latest checkpoint" }
	proveWrite := func(sequence uint64) change { return func(e *Evidence) { e.Bucket.Acknowledged = makeStamp(sequence) } }
	storeDeletion := func(e *Evidence) { e.Bucket.IsDeleted = true }
	ignoreStore := Request{Ignored: []string{ObjectStoreName}}
	rememberHost := func(host ids.HostID) change {
		return func(e *Evidence) { e.Record.RecoveryBlock = &vmrecord.RecoveryBlock{SilentHosts: []ids.HostID{host}} }
	}
	heal := func(e *Evidence) { e.UnavailableGroups, e.Disk.IsUsable = nil, true }
	markStale := func(e *Evidence) { e.Disk.Replicas[0].IsStale = true }
	markUnproven := func(e *Evidence) { e.Disk.Replicas[0].IsUnproven = true }
	changeReplicaSet := func(e *Evidence) { e.DiskSetVersion = e.Disk.SetVersion + 1 }
	removeWrites := func(e *Evidence) { e.Disk.Replicas[0] = diskcopy.Report{Host: 1, FenceEpoch: 1} }
	removeReplicas := func(e *Evidence) { e.Disk.Replicas = nil }
	// The replica and the checkpoint are from a recovery at format version 2, and no record has survived.
	removeLineages := func(e *Evidence) {
		e.Disk.Replicas[0] = advanceReport(e.Disk.Replicas[0], diskrecord.Stamp{Epoch: 2 * epochGap, Sequence: 10})
		e.Bucket.Checkpoints = []diskcopy.Report{advanceReport(makeCheckpoint(7, 5), diskrecord.Stamp{Epoch: 2 * epochGap, Sequence: 5})}
		e.Disk.Replicas[0].NeedsCheckpoint, e.Bucket.Checkpoints[0].Defect = true, "is of format version 2"
	}
	one := Request{IsForOneVM: true}
	nameSources := func(sources ...string) Request { return Request{IsForOneVM: true, Sources: sources} }
	importing, damaged, forked := makeCheckpoint(7, 20), makeCheckpoint(7, 20), makeReplica(2, 30)
	importing.IsImporting, damaged.IsUnreadable, forked.IsForked = true, true, true
	for _, test := range []struct {
		name           string
		changes        []change
		request        Request
		expectedAction Action
		expectedSource string
		// expectedText is a part of the error or of a loss.
		expectedText string
	}{
		{"healthy", []change{heal}, Request{}, ActionNone, "", ""},
		{"healthy beside a silent host", []change{heal, silenceHost, silenceStore}, one, ActionNone, "", ""},
		{"one survivor", nil, Request{}, ActionRecover, "host-1", ""},
		{"later replica", []change{addReplicas(makeReplica(2, 20))}, Request{}, ActionRecover, "host-2", ""},
		{"replica with the later writes only", []change{addReplicas(addHole(makeReplica(2, 20), 0, 10))}, Request{}, ActionRecover, "host-2", ""},
		{"later checkpoint that the record proves current", []change{addCheckpoints(makeCheckpoint(7, 20)), func(e *Evidence) { e.Disk.Acknowledged = makeStamp(20) }}, Request{}, ActionRecover, "checkpoint", ""},
		{"checkpoint with writes that bypassed the replica", []change{addCheckpoints(makeCheckpoint(7, 20))}, Request{}, ActionAwaitDisk, "", "[checkpoint host-1]"},
		{"equal checkpoint", []change{addCheckpoints(makeCheckpoint(7, 10))}, Request{}, ActionRecover, "host-1", ""},
		{"quarantined fork", []change{addReplicas(forked)}, Request{}, ActionRecover, "host-1", ""},
		{"branch of an earlier recovery", []change{addReplicas(moveToBranch(makeReplica(2, 0), 5, 10))}, Request{}, ActionRecover, "host-2", ""},

		{"silent host", []change{silenceHost}, Request{}, ActionBlock, "", "--ignore host-2"},
		{"silent store", []change{silenceStore}, one, ActionBlock, "", "--ignore object-store"},
		{"damaged object", []change{damageStore}, one, ActionBlock, "", "did not return the latest checkpoint"},
		{"ignored damage", []change{damageStore, proveWrite(10)}, ignoreStore, ActionRecover, "host-1", ""},
		{"ignored damage covers no proven loss", []change{damageStore, proveWrite(11)}, ignoreStore, ActionAwaitDisk, "", "lacks acknowledged"},
		{"named source beside damage", []change{damageStore, proveWrite(11)}, nameSources("host-1"), ActionRecover, "host-1", "up to 1.b"},
		{"silent host beside consent to a stale copy", []change{silenceHost}, Request{IsForOneVM: true, AllowsStaleCopy: true}, ActionBlock, "", "host-2"},
		{"remembered host is dead", []change{heal, rememberHost(8)}, Request{}, ActionBlock, "", "host-8"},
		{"remembered host answers", []change{rememberHost(2)}, Request{}, ActionRecover, "host-1", ""},
		{"ignored host", []change{silenceHost}, Request{Ignored: []string{"host-2"}}, ActionRecover, "host-1", ""},
		{"ignored host beside a silent store", []change{silenceHost, silenceStore}, Request{Ignored: []string{"host-2"}}, ActionBlock, "", "object store"},
		{"named source beside silence", []change{silenceHost, silenceStore}, nameSources("host-1"), ActionRecover, "host-1", ""},
		{"two histories", []change{addReplicas(moveToBranch(makeReplica(2, 0), 5, 8))}, Request{}, ActionBlock, "", "host-2 and host-1"},
		{"checkpoint of another history", []change{addCheckpoints(moveToBranch(makeCheckpoint(7, 0), 5, 8))}, Request{}, ActionBlock, "", "checkpoint and host-1"},
		{"named history", []change{addReplicas(moveToBranch(makeReplica(2, 0), 5, 8))}, nameSources("host-1"), ActionRecover, "host-1", "lacks the acknowledged"},

		{"no copy", []change{removeReplicas}, Request{}, ActionAwaitDisk, "", "no running host has a copy"},
		{"only a checkpoint", []change{removeReplicas, addCheckpoints(makeCheckpoint(7, 20))}, one, ActionAwaitDisk, "", "[checkpoint]"},
		{"named checkpoint", []change{removeReplicas, addCheckpoints(makeCheckpoint(7, 20))}, nameSources("checkpoint"), ActionRecover, "checkpoint", "since its upload"},
		{"named earlier checkpoint", []change{addCheckpoints(makeCheckpoint(7, 20), makeCheckpoint(6, 5))}, nameSources("checkpoint-6"), ActionRecover, "checkpoint-6", "lacks"},
		{"later partial import", []change{addCheckpoints(importing)}, one, ActionAwaitDisk, "", "part of an import"},
		{"later damaged checkpoint", []change{addCheckpoints(damaged)}, one, ActionAwaitDisk, "", "lacks acknowledged"},
		{"stale replica", []change{markStale}, one, ActionAwaitDisk, "", "had left the replica set"},
		{"unproven replica", []change{markUnproven}, one, ActionAwaitDisk, "", "may have been rolled back"},
		{"quarantined files", []change{removeReplicas, func(e *Evidence) { e.Disk.SalvageHosts = []ids.HostID{2} }}, one, ActionRefuse, "", "quarantined"},
		{"files that cannot be salvaged", []change{removeReplicas, func(e *Evidence) { e.Disk.SalvageHosts, e.IsSalvaged = []ids.HostID{2}, true }}, one, ActionAwaitDisk, "", ""},
		{"named unproven replica", []change{markUnproven}, nameSources("host-1"), ActionRecover, "host-1", "may have been rolled back"},
		{"later replica set in the catalog", []change{changeReplicaSet}, Request{}, ActionRefuse, "", "has missed a change"},
		{"later replica set beside a silent host", []change{changeReplicaSet, silenceHost}, Request{}, ActionRefuse, "", "has missed a change"},
		{"later replica set beside a checkpoint", []change{changeReplicaSet, addCheckpoints(makeCheckpoint(7, 10))}, one, ActionRefuse, "", "--source"},
		{"later replica set beside a committed record", []change{changeReplicaSet, func(e *Evidence) { e.Disk.IsRecordCurrent = true }}, Request{}, ActionRecover, "host-1", ""},
		{"named replica of an earlier set", []change{changeReplicaSet}, nameSources("host-1"), ActionRecover, "host-1", "has missed a change"},
		{"later start than the record knows", []change{func(e *Evidence) { e.Record.Epoch = 2 }}, Request{}, ActionRefuse, "", "last start"},
		{"replica from after the loss", []change{removeWrites, markStale}, one, ActionAwaitDisk, "", "no running host has a copy with any"},
		{"named replica from after the loss", []change{removeWrites, markStale}, nameSources("host-1"), ActionRefuse, "", "no whole image"},
		{"named empty replica of a written disk", []change{removeWrites, proveWrite(1)}, nameSources("host-1"), ActionRefuse, "", "no whole image"},
		{"named empty member", []change{removeWrites, markUnproven}, nameSources("host-1"), ActionRecover, "host-1", "has no write"},
		{"snapshot without a manifest", []change{func(e *Evidence) { e.Bucket.LostSnapshotPins = []string{"snapshot/a"} }}, one, ActionRecover, "host-1", "snapshot/a is dropped"},
		{"snapshots in an ignored store", []change{silenceStore}, ignoreStore, ActionRecover, "host-1", "snapshots that only the lost hosts knew"},
		{"consent to a stale replica", []change{markStale}, Request{IsForOneVM: true, AllowsStaleCopy: true}, ActionRecover, "host-1", "had left the replica set"},
		{"consent covers no proven loss", []change{markStale, func(e *Evidence) { e.Disk.Acknowledged = makeStamp(11) }}, Request{IsForOneVM: true, AllowsStaleCopy: true}, ActionAwaitDisk, "", "lacks acknowledged"},
		{"unfinished copy of the later writes", []change{removeReplicas, addReplicas(addHole(makeReplica(2, 20), 10, 15))}, one, ActionAwaitDisk, "", "lacks writes after 1.a"},
		{"consent to that loss", []change{removeReplicas, addReplicas(addHole(makeReplica(2, 20), 10, 15))}, nameSources("host-2"), ActionRecover, "host-2", "no crash-consistent image"},
		{"replica that missed the last start", []change{func(e *Evidence) { e.Disk.HasRecord, e.Record.Booted, e.Record.RecoveredBootEpoch = false, false, 2 }}, one, ActionAwaitDisk, "", "last start"},
		{"checkpoint without a lineage", []change{removeLineages}, one, ActionAwaitDisk, "", "second --source"},
		{"named replica and checkpoint", []change{removeLineages}, nameSources("checkpoint", "host-1"), ActionRecover, "host-1", ""},
		{"unused disk", []change{removeReplicas, func(e *Evidence) { e.Record.BootID = 0 }}, Request{}, ActionRecover, "", ""},
		{"disk whose head proves a write", []change{removeReplicas, proveWrite(1), func(e *Evidence) { e.Record.BootID = 0 }}, Request{}, ActionAwaitDisk, "", ""},
		{"disk that only seems unused", []change{removeReplicas, addCheckpoints(makeCheckpoint(7, 20)), func(e *Evidence) { e.Record.BootID = 0 }}, Request{}, ActionAwaitDisk, "", ""},

		{"unknown source", nil, nameSources("host-3"), ActionRefuse, "", "[host-1]"},
		{"checkpoint in a silent store", []change{silenceStore}, nameSources("checkpoint"), ActionRefuse, "", "timeout"},
		{"two hosts", []change{addReplicas(makeReplica(2, 20))}, nameSources("host-1", "host-2"), ActionRefuse, "", "more than one"},
		{"checkpoint for a full replica", []change{addCheckpoints(makeCheckpoint(7, 5))}, nameSources("host-1", "checkpoint"), ActionRefuse, "", "name only one"},
		{"source without an image", []change{addReplicas(addHole(makeReplica(2, 20), 0, 15))}, nameSources("host-2"), ActionRecover, "host-2", "lacks writes after 1.a"},
		{"unreadable source", []change{addCheckpoints(damaged)}, nameSources("checkpoint"), ActionRefuse, "", "no whole image"},
		{"checkpoint over a healthy disk", []change{heal, addCheckpoints(makeCheckpoint(7, 10))}, nameSources("checkpoint"), ActionRefuse, "", "never replaces current data"},
		{"missed recovery", []change{func(e *Evidence) { e.HasSupersededMajority = true }}, Request{}, ActionRefuse, "", "missed an earlier recovery"},
		{"unlisted VM", []change{func(e *Evidence) { e.IsUnlisted = true }}, Request{}, ActionRefuse, "", "may have been deleted"},
		{"tombstone", []change{func(e *Evidence) { e.IsRemoved = true }}, one, ActionRefuse, "", "has been deleted"},
		{"deletion in the store", []change{storeDeletion}, Request{}, ActionDelete, "", ""},
		{"deletion in the store beside a majority", []change{heal, storeDeletion}, one, ActionNone, "", ""},
		{"deletion in the store of a blocked VM", []change{heal, rememberHost(2), storeDeletion}, Request{}, ActionRefuse, "", "evac vm delete lobby"},
		{"named source for that VM", []change{heal, rememberHost(2), storeDeletion}, nameSources("host-1"), ActionRecover, "", ""},
	} {
		e := makeEvidence()
		for _, applyChange := range test.changes {
			applyChange(e)
		}
		plan := ComputePlan(e, test.request)
		text := fmt.Sprint(plan.Err, plan.Losses)
		if plan.Action != test.expectedAction || getSourceName(e, plan) != test.expectedSource || !strings.Contains(text, test.expectedText) {
			t.Errorf("%s: the plan is to %s from %q with %s, expected to %s from %q with %q",
				test.name, plan.Action, getSourceName(e, plan), text, test.expectedAction, test.expectedSource, test.expectedText)
		}
	}
}

func TestPlanTakesSpecSizeAndImportFlagFromAllSources(t *testing.T) {
	for _, isDiskIntact := range []bool{false, true} {
		e := makeEvidence()
		if e.Disk.IsUsable = isDiskIntact; isDiskIntact {
			e.UnavailableGroups = []ids.GroupKind{ids.KindVM}
		}
		e.Bucket.Settings = vmrecord.Settings{Revision: 4, Spec: vmrecord.Spec{Name: "lobby", Priority: 7, DiskBytes: testDiskBytes}}
		e.Disk.Replicas[0].SizeBytes, e.Disk.Replicas[0].IsImporting = 2*testDiskBytes, true
		plan, record := ComputePlan(e, Request{}), e.Record
		if err := vmrecord.Apply(&record, vmrecord.ApplyRecovery(plan.Epoch, plan.Outcome)); err != nil || (plan.Disk == nil) != isDiskIntact {
			t.Fatalf("isDiskIntact=%t: the plan %+v has the error %v", isDiskIntact, plan, err)
		}
		if record.Spec.Priority != 7 || record.Spec.DiskBytes != 2*testDiskBytes || !record.HasUnfinishedImport() || record.Intent != vmrecord.IntentStopped {
			t.Errorf("isDiskIntact=%t: the record is %+v, expected the stored priority, the replica's size and an unfinished import", isDiskIntact, record)
		}
	}
}

func TestPlanDropsPinsOnlyFromARebuiltGroup(t *testing.T) {
	for _, groups := range [][]ids.GroupKind{vmGroupKinds, {ids.KindVM}} {
		e := makeEvidence()
		e.UnavailableGroups, e.Bucket.MissingPins = groups, []string{"snapshot/first"}
		if plan := ComputePlan(e, Request{}); slices.Equal(plan.Disk.DroppedPins, e.Bucket.MissingPins) != e.lacksMajority(ids.KindDisk) || len(plan.Losses) != len(plan.Disk.DroppedPins) {
			t.Errorf("groups %v: the plan drops %v with the losses %q", groups, plan.Disk.DroppedPins, plan.Losses)
		}
	}
}

func TestPlanShardsReplacesAMissedRecoveryOnlyOnRequest(t *testing.T) {
	states := []groupState{{hasMajority: true}, {}, {hasMajority: true, isSuperseded: true}, {isSuperseded: true}}
	for replacesMissedRecovery, expectedCount := range map[bool]int{false: 2, true: 3} {
		if groups, err := planShards(states, replacesMissedRecovery); len(groups) != expectedCount || errors.Is(err, errMissedRecovery) == replacesMissedRecovery {
			t.Errorf("replacesMissedRecovery=%t: the shards are %v with the error %v, expected %d", replacesMissedRecovery, groups, err, expectedCount)
		}
	}
}
