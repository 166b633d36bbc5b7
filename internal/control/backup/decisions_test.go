package backup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
)

var testTime = time.Unix(1_800_000_000, 0)

const recoveredVersion = 1 << 40

func TestComputeMinVersion(t *testing.T) {
	latest, pin := diskrecord.Checkpoint{Version: 9, Stamp: diskrecord.Stamp{Epoch: 2}}, diskrecord.Pin{Checkpoint: diskrecord.Checkpoint{Version: 4}}
	for name, test := range map[string]struct {
		isImporting bool
		checkpoints diskrecord.Checkpoints
		expected    uint64
	}{
		"no checkpoint":               {},
		"no pin":                      {checkpoints: diskrecord.Checkpoints{Latest: latest}, expected: 1},
		"earlier snapshot":            {checkpoints: diskrecord.Checkpoints{Latest: latest, Pins: []diskrecord.Pin{pin}}, expected: 5},
		"snapshot of the latest":      {checkpoints: diskrecord.Checkpoints{Latest: latest, Pins: []diskrecord.Pin{{Checkpoint: latest}}}, expected: 9},
		"recovery without an upload":  {checkpoints: diskrecord.Checkpoints{Latest: latest, FirstVersion: recoveredVersion}, expected: 9},
		"import without a checkpoint": {isImporting: true, checkpoints: diskrecord.Checkpoints{Latest: latest}, expected: 10},
	} {
		if actual := computeMinVersion(vmrecord.Record{Epoch: 3}, test.isImporting, test.checkpoints); actual != test.expected {
			t.Errorf("%s: the bound is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestComputeLatestVersion(t *testing.T) {
	formatName := func(version uint64, suffix string) string { return fmt.Sprintf("d/%016x-ID.%s", version, suffix) }
	snapshot := []string{formatName(2, "blocks"), formatName(2, "manifest")}
	for name, test := range map[string]struct {
		head       vmhead.Head
		laterNames []string
		expected   uint64
	}{
		"only the manifest":             {expected: 2},
		"upload in flight":              {laterNames: []string{formatName(3, "blocks")}, expected: 2},
		"blocks after a lost manifest":  {laterNames: []string{formatName(4, "blocks")}, expected: 3},
		"first upload after a recovery": {laterNames: []string{formatName(recoveredVersion, "blocks")}, expected: 2},
		"bound of the document":         {head: vmhead.Head{Document: vmhead.Document{MinVersion: 3}}, expected: 3},
		"snapshot of the head":          {head: vmhead.Head{SnapshotPins: []diskrecord.Pin{{Checkpoint: diskrecord.Checkpoint{Version: 6}}}}, expected: 6},
		"checkpoint of the head":        {head: vmhead.Head{Checkpoint: diskrecord.Checkpoint{Version: 7}}, expected: 7},
	} {
		if actual := computeLatestVersion(test.head, slices.Concat(snapshot, test.laterNames)); actual != test.expected {
			t.Errorf("%s: the latest version is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestReplacedDocumentDescribesALiveVM(t *testing.T) {
	document := vmhead.Document{ID: 1, ImportID: 5, IsImporting: true}
	stored := document
	stored.ImportTime = testTime
	for name, head := range map[string]vmhead.Head{
		"unknown":      {},
		"deleted":      {Document: stored, DeletionTime: testTime},
		"copied":       {Document: stored, IsCopied: true},
		"earlier spec": {Document: vmhead.Document{ID: 1, ImportID: 5, IsImporting: true, ImportTime: testTime, IsRunning: true}},
	} {
		expectedTime := head.Document.ImportTime
		if describesLiveVM(head, document) {
			t.Errorf("%s: the head needs no change", name)
		}
		if replaceDocument(&head, document); !describesLiveVM(head, document) || !head.Document.ImportTime.Equal(expectedTime) {
			t.Errorf("%s: the head is %+v, expected the document with the import time %v", name, head, expectedTime)
		}
	}
}

func TestIsImportEndUnpublished(t *testing.T) {
	finished := vmrecord.Record{ImportID: 5}
	for name, test := range map[string]struct {
		record   vmrecord.Record
		stored   vmhead.Document
		expected bool
	}{
		"no import":            {},
		"unfinished":           {record: vmrecord.Record{ImportID: 5, ImportState: vmrecord.ImportIncomplete}},
		"published":            {finished, vmhead.Document{ImportID: 5}, false},
		"stored as unfinished": {finished, vmhead.Document{ImportID: 5, IsImporting: true}, true},
		"earlier one stored":   {finished, vmhead.Document{ImportID: 4}, true},
	} {
		if actual := isImportEndUnpublished(test.record, test.stored); actual != test.expected {
			t.Errorf("%s: the result is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestSilenceOfAnotherHistoryEndsWithEachReport(t *testing.T) {
	first, second := vmhead.Divergence{Version: 1, ReportTime: testTime}, vmhead.Divergence{Version: 1, ReportTime: testTime.Add(-time.Hour)}
	var observation divergenceObservation
	for index, test := range []struct {
		divergence vmhead.Divergence
		expected   time.Duration
	}{{}, {}, {first, 0}, {first, time.Minute}, {second, 0}, {second, time.Minute}, {}} {
		if actual := observation.observeSilence(test.divergence, testTime.Add(time.Duration(index)*time.Minute)); actual != test.expected {
			t.Errorf("the silence at read %d is %v, expected %v", index, actual, test.expected)
		}
	}
}

func TestHeartbeatObservation(t *testing.T) {
	type read struct {
		value                  string
		startSecond, endSecond int
	}
	for name, test := range map[string]struct {
		reads    []read
		expected sourceState
	}{
		"one read":                      {[]read{{"a", 0, 0}}, sourceUnknown},
		"unchanged for too short":       {[]read{{"a", 0, 0}, {"a", 19, 19}}, sourceUnknown},
		"unchanged":                     {[]read{{"a", 0, 0}, {"a", 20, 20}}, sourceSilent},
		"always missing":                {[]read{{"", 0, 0}, {"", 20, 20}}, sourceUnobservable},
		"slow reads count for no time":  {[]read{{"a", 0, 15}, {"a", 20, 50}}, sourceUnknown},
		"changed":                       {[]read{{"a", 0, 0}, {"b", 4, 4}}, sourceRunning},
		"created":                       {[]read{{"", 0, 0}, {"a", 4, 4}}, sourceRunning},
		"changed recently":              {[]read{{"a", 0, 0}, {"b", 4, 4}, {"b", 10, 10}}, sourceRunning},
		"changed at an unknown time":    {[]read{{"a", 0, 0}, {"b", 600, 600}}, sourceUnknown},
		"ended after a change":          {[]read{{"a", 0, 0}, {"b", 4, 4}, {"b", 24, 24}}, sourceSilent},
		"returned after a long silence": {[]read{{"a", 0, 0}, {"a", 60, 60}, {"b", 61, 61}}, sourceRunning},
	} {
		var observation heartbeatObservation
		for _, read := range test.reads {
			observation.recordRead(read.value, testTime.Add(time.Duration(read.startSecond)*time.Second), testTime.Add(time.Duration(read.endSecond)*time.Second))
		}
		if actual := observation.getState(); actual != test.expected {
			t.Errorf("%s: the state is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestClassifyRetention(t *testing.T) {
	pins := []diskrecord.Pin{{ID: "snapshot/a"}}
	replaced, lost := vmhead.Head{DeletionTime: testTime, Retention: vmhead.Retention{Pins: pins}}, vmhead.Head{DeletionTime: testTime, Retention: vmhead.Retention{EndTime: testTime}}
	for name, test := range map[string]struct {
		head                  vmhead.Head
		isListed, isInherited bool
		expected              RetentionReason
	}{
		"existing VM":                   {isListed: true},
		"revived VM":                    {head: lost, isListed: true},
		"recovered VM":                  {head: vmhead.Head{Checkpoint: diskrecord.Checkpoint{Version: recoveredVersion}}, isListed: true, expected: RetainedBeforeRecovery},
		"deleted VM":                    {head: vmhead.Head{DeletionTime: testTime}},
		"deleted with a lost disk":      {head: lost, expected: RetainedLostDisk},
		"replaced with a lost disk":     {head: lost, isInherited: true, expected: RetainedLostDisk},
		"inherited snapshots":           {head: replaced, isInherited: true},
		"replacement in an outage":      {head: vmhead.Head{Retention: replaced.Retention}, isInherited: true},
		"inherited with a damaged head": {head: vmhead.Head{Damage: objectstore.ErrDamaged}, isInherited: true, expected: RetainedUnlistedVM},
		"snapshots without a successor": {head: replaced, expected: RetainedSnapshots},
		"neither listed nor deleted":    {expected: RetainedUnlistedVM},
		"unlisted with a damaged head":  {head: vmhead.Head{Damage: objectstore.ErrDamaged}, expected: RetainedUnlistedVM},
	} {
		if actual := classifyRetention(test.head, test.isListed, test.isInherited); actual != test.expected {
			t.Errorf("%s: the reason is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestComputeCollectionTime(t *testing.T) {
	for name, test := range map[string]struct {
		age       time.Duration
		retention vmhead.Retention
		expected  time.Duration
	}{
		"new deletion":              {age: time.Minute, expected: time.Minute},
		"clock behind the deletion": {age: -time.Hour},
		"old deletion":              {age: 100 * time.Hour, expected: maxCollectionDelay},
		"retention ends first":      {age: 100 * time.Hour, retention: vmhead.Retention{EndTime: testTime.Add(time.Hour)}, expected: time.Hour},
		"hold ends first":           {age: time.Hour, retention: vmhead.Retention{Pins: []diskrecord.Pin{{}, {ExpiryTime: testTime.Add(time.Minute)}}}, expected: time.Minute},
	} {
		if actual := computeCollectionTime(vmhead.Head{DeletionTime: testTime.Add(-test.age), Retention: test.retention}, testTime).Sub(testTime); actual != test.expected {
			t.Errorf("%s: the delay is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestClassifyVerification(t *testing.T) {
	interrupted := errors.Join(objectstore.ErrUnavailable, objectstore.ErrInterrupted)
	for name, test := range map[string]struct {
		stored           vmhead.Verification
		previousErr, err error
		expected         vmhead.Verification
	}{
		"read":                {expected: vmhead.Verified},
		"readable again":      {stored: vmhead.Damaged, previousErr: objectstore.ErrDamaged, expected: vmhead.Verified},
		"lost":                {stored: vmhead.Verified, err: objectstore.ErrNotFound, expected: vmhead.Damaged},
		"outage":              {previousErr: objectstore.ErrUnavailable, err: objectstore.ErrUnavailable, expected: vmhead.Unverified},
		"outage after damage": {stored: vmhead.Damaged, err: objectstore.ErrUnavailable, expected: vmhead.Damaged},
		"interrupted once":    {err: interrupted, expected: vmhead.Unverified},
		"interrupted twice":   {previousErr: interrupted, err: interrupted, expected: vmhead.Damaged},
	} {
		if actual := classifyVerification(test.stored, test.previousErr, test.err); actual != test.expected {
			t.Errorf("%s: the result is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestOnlyAScheduledSnapshotReliesOnEarlierReads(t *testing.T) {
	for _, test := range []struct {
		name        string
		storedBytes int64
		expectedAge time.Duration
	}{{"before-upgrade", 1 << 40, 0}, {ScheduledPrefix + "1", 60 << 20, time.Minute}, {ScheduledPrefix + "1", 1 << 40, 24 * time.Hour}} {
		snapshot := Snapshot{Name: test.name, Checkpoint: diskrecord.Checkpoint{StoredBytes: test.storedBytes}}
		if actual := testTime.Sub(getOldestValidRead(snapshot, testTime)); actual != test.expectedAge {
			t.Errorf("reads for snapshot %s of %d bytes count for %v, expected %v", test.name, test.storedBytes, actual, test.expectedAge)
		}
	}
}

func TestListingHasTheLatestVMOfEachName(t *testing.T) {
	newDocument := func(vm ids.VMID, name string) vmhead.Document {
		return vmhead.Document{ID: vm, Spec: vmrecord.Spec{Name: name}, CreateTime: testTime.Add(time.Duration(vm))}
	}
	listIDs := func(documents []vmhead.Document) (vms []ids.VMID) {
		for _, document := range documents {
			vms = append(vms, document.ID)
		}
		return vms
	}
	var listing Listing
	listing.addDocuments([]vmhead.Document{newDocument(1, "db"), newDocument(2, "web"), newDocument(3, "db"), newDocument(4, "db"), {ID: 5}, {ID: 6}})
	if latest, earlier := listIDs(listing.Documents), listIDs(listing.EarlierDocuments); !slices.Equal(latest, []ids.VMID{5, 6, 4, 2}) || !slices.Equal(earlier, []ids.VMID{3, 1}) {
		t.Errorf("the latest VMs are %v and the earlier ones %v, expected [5 6 4 2] and [3 1]", latest, earlier)
	}
}
