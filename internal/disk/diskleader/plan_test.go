package diskleader

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
)

var testStart = diskrecord.Stamp{Epoch: 1, Sequence: 5}

var testTime = time.Unix(1000, 0)

func makeNotice(lifetime time.Duration) hoststate.State {
	return hoststate.State{Departure: hoststate.Terminating, Deadline: testTime.Add(lifetime)}
}

// makeObservation takes the traits of the replicas on hosts 1, 2 and so on. A replica without any is a complete member
// in a zone of its own.
func makeObservation(t *testing.T, descriptions ...string) observation {
	o := observation{record: diskrecord.Record{Epoch: 1, AttachCount: 1, Log: diskrecord.Log{IsEnabled: true, Start: testStart}}}
	o.inventories, o.record.Checkpoints.Latest = diskpeers.Inventories{}, diskrecord.Checkpoint{Version: 1, Stamp: testStart}
	for index, description := range descriptions {
		r, isMember := replicaObservation{Replica: diskrecord.Replica{Host: ids.HostID(index + 1), Complete: true}}, true
		r.zone, r.status = fmt.Sprint(index), diskprotocol.Status{Incarnation: 1, CompleteThrough: testStart, StoredBytes: 1 << 20}
		loseBlock := func(block int64) {
			held := coverage.Coverage{Applied: testStart, Holes: coverage.NewSet(block, block+1, coverage.Interval{Through: testStart})}
			r.status.CompleteThrough, o.inventories[r.Host] = diskrecord.Stamp{}, diskprotocol.Inventory{Coverage: held, IsVerified: true}
		}
		for trait := range strings.FieldsSeq(description) {
			applyTrait := map[string]func(){
				"outside": func() { isMember, r.Complete = false, false },
				"filling": func() { r.Complete, r.status.HoleCount, r.status.CompleteThrough = false, 1, diskrecord.Stamp{} },
				"backed": func() {
					r.status.HoleCount, r.status.CompleteThrough, r.status.Applied, r.Backing = 1, diskrecord.Stamp{}, testStart, testStart
					r.status.Backing = diskprotocol.Backing{Stamp: testStart, IsConfirmed: true, FetchTime: time.Minute}
				},
				"lost-block": func() {
					r.status.HoleCount, r.status.CompleteThrough, r.status.Applied = 1, diskrecord.Stamp{}, testStart
					r.status.HasOnlyBlockHoles, r.status.HasOnlyShortHoles, r.status.IsFillBlocked = true, true, true
				},
				"later-writes": func() {
					later := diskrecord.Stamp{Epoch: testStart.Epoch, Sequence: testStart.Sequence + 1}
					r.status.Applied, r.status.CompleteThrough = later, later
				},
				"long-hole":    func() { r.status.HasOnlyShortHoles = false },
				"abandoned":    func() { r.isAbandoned = true },
				"last-seconds": func() { r.state = makeNotice(4 * time.Second) },
				"recent":       func() { r.removal.Notice = 5 * time.Second },
				"drain":        func() { r.state, r.removal.StayingHostCount = hoststate.State{Departure: hoststate.Draining}, 3 },
				"two-stay":     func() { r.removal.StayingHostCount = 2 },
				"empty":        func() { r.status.StoredBytes = 0 },
				"unconfirmed":  func() { r.status.Backing.IsConfirmed = false },
				"deadline":     func() { r.state = makeNotice(10 * time.Second) },
				"blocked":      func() { r.status.IsFillBlocked = true },
				"behind":       func() { r.status.CompleteThrough = diskrecord.Stamp{} },
				"unreported":   func() { r.Complete = !r.Complete },
				"notice":       func() { r.state = makeNotice(time.Minute) },
				"late-notice":  func() { r.state = makeNotice(time.Hour) },
				"leaving":      func() { r.IsLeaving = true },
				"lagging":      func() { r.IsLagging = true },
				"restarted":    func() { r.status.Incarnation = 2 },
				"suspect":      func() { r.state.Reachability, r.status = hoststate.Suspect, diskprotocol.Status{} },
				"failed":       func() { r.state.Reachability, r.status = hoststate.Failed, diskprotocol.Status{} },
				"missing":      func() { r.isMissing, r.status = true, diskprotocol.Status{} },
				"lacks-5":      func() { loseBlock(5) },
				"lacks-6":      func() { loseBlock(6) },
				"first-zone":   func() { r.zone = "0" },
			}[trait]
			if applyTrait == nil {
				t.Fatalf("unknown trait %q", trait)
			}
			applyTrait()
		}
		r.lifetime = r.state.GetRemainingLifetime(testTime)
		r.removal.Departure, r.removal.Lifetime = r.state.Departure, r.lifetime
		if o.replicas, o.record.Replicas = append(o.replicas, r), append(o.record.Replicas, r.Replica); isMember {
			o.record.Log.Members = append(o.record.Log.Members, diskrecord.Member{Host: r.Host, Incarnation: 1})
		}
	}
	return o
}

func TestPlans(t *testing.T) {
	type hosts = []ids.HostID
	type plan struct {
		// complete and leaving are those of a report.
		complete, leaving, deleted, forgotten hosts
		missingCount                          int
		isSettled                             bool
	}
	for replicas, expected := range map[string]plan{
		",,":                                       {isSettled: true},
		",,behind":                                 {},
		",,restarted":                              {},
		",,unreported":                             {complete: hosts{1, 2, 3}, isSettled: true},
		",,filling unreported":                     {complete: hosts{1, 2}},
		",,outside unreported":                     {complete: hosts{1, 2}},
		",,suspect":                                {},
		",suspect,suspect":                         {missingCount: 1},
		",,outside failed":                         {missingCount: 1},
		",,outside lagging":                        {missingCount: 1},
		",,outside failed,filling":                 {},
		",,outside failed,":                        {complete: hosts{1, 2, 4}, leaving: hosts{3}},
		",,outside failed leaving,":                {deleted: hosts{3}},
		",,outside missing":                        {deleted: hosts{3}, missingCount: 1},
		",,notice":                                 {missingCount: 1},
		",,notice,filling":                         {complete: hosts{1, 2, 3}, leaving: hosts{3}},
		",,deadline":                               {complete: hosts{1, 2, 3}, leaving: hosts{3}, missingCount: 1},
		",,notice,notice":                          {complete: hosts{1, 2, 3, 4}, leaving: hosts{4}, missingCount: 1},
		",,notice leaving outside,filling":         {},
		",,notice leaving outside,":                {deleted: hosts{3}},
		",,notice leaving outside,backed":          {deleted: hosts{3}},
		",,notice leaving outside suspect,filling": {},
		",,notice leaving outside filling,filling": {deleted: hosts{3}},
		",,deadline leaving outside":               {missingCount: 1},
		",,filling" + strings.Repeat(",notice leaving outside", 3): {},
		",,drain":                                                                 {missingCount: 1},
		",,drain leaving outside,filling":                                         {},
		",,drain two-stay leaving outside":                                        {deleted: hosts{3}, missingCount: 1},
		",,notice leaving":                                                        {complete: hosts{1, 2, 3}, missingCount: 1},
		",,last-seconds leaving outside":                                          {deleted: hosts{3}, missingCount: 1},
		",behind,last-seconds leaving outside":                                    {missingCount: 1},
		",filling,last-seconds leaving outside":                                   {missingCount: 1},
		",late-notice,deadline":                                                   {complete: hosts{1, 2, 3}, leaving: hosts{3}, missingCount: 2},
		",late-notice,last-seconds leaving outside":                               {deleted: hosts{3}, missingCount: 2},
		",notice,notice":                                                          {missingCount: 2},
		",backed,notice leaving outside,backed":                                   {},
		"backed,backed,notice leaving outside,backed":                             {},
		"backed,backed,last-seconds leaving outside":                              {deleted: hosts{3}, missingCount: 1},
		"backed,backed unconfirmed,last-seconds leaving outside":                  {missingCount: 1},
		",,last-seconds leaving outside recent":                                   {missingCount: 1},
		",,last-seconds leaving outside recent,":                                  {deleted: hosts{3}},
		",,filling,filling":                                                       {},
		",,filling,filling empty":                                                 {complete: hosts{1, 2}, leaving: hosts{4}},
		",suspect,filling,filling empty":                                          {},
		"lost-block,lost-block,outside failed":                                    {missingCount: 1},
		"lost-block,lost-block,outside failed abandoned":                          {forgotten: hosts{3}, missingCount: 1},
		"lost-block,filling,outside failed abandoned":                             {missingCount: 1},
		",filling,outside failed abandoned":                                       {missingCount: 1},
		strings.Repeat(",outside failed abandoned", diskrecord.MaxReplicaCount-1): {forgotten: hosts{2}},
		",,outside failed,backed":                                                 {deleted: hosts{3}},
		",,backed":                                                                {},
		",,backed unreported":                                                     {complete: hosts{1, 2, 3}},
		",,outside leaving":                                                       {complete: hosts{1, 2}},
		",,,filling":                                                              {complete: hosts{1, 2, 3}, leaving: hosts{4}},
		",,first-zone,filling":                                                    {},
		",,first-zone,":                                                           {complete: hosts{1, 2, 3, 4}, leaving: hosts{3}},
		"lacks-5,lacks-5,lacks-5 last-seconds leaving outside":                    {deleted: hosts{3}, missingCount: 1},
		"lacks-5,lacks-6,lacks-5 last-seconds leaving outside":                    {missingCount: 1},
		"lacks-5,lacks-5,last-seconds leaving outside":                            {missingCount: 1},
		"lacks-5,lacks-5,missing outside":                                         {deleted: hosts{3}, missingCount: 1},
		",,filling" + strings.Repeat(",outside failed", 3):                        {deleted: hosts{4, 5, 6}},
	} {
		o := makeObservation(t, strings.Split(replicas, ",")...)
		actual := plan{missingCount: o.countMissingReplicas(), isSettled: o.isSettled()}
		if command, isNeeded := o.planCommand(); isNeeded && command.Operation == diskrecord.ForgetReplica(diskrecord.Version{}, 0).Operation {
			actual.forgotten = command.Hosts
		} else if isNeeded && command.Log.Copies == nil {
			actual.complete, actual.leaving = command.Hosts, command.Log.LeavingHosts
		} else if isNeeded {
			actual.deleted = command.Hosts
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("the plan for %q is %+v, expected %+v", replicas, actual, expected)
		}
	}
}

func TestReplicaWithLaterWritesIsDeletedOnlyBesideTwoThatHaveThem(t *testing.T) {
	for successors, expected := range map[string]bool{
		",": true, "outside,outside": false, ",outside": false, ",restarted": false, "outside later-writes,outside later-writes": true,
	} {
		o := makeObservation(t, strings.Split("notice leaving outside later-writes,failed,failed,"+successors, ",")...)
		for index := 3; index < len(o.replicas); index++ {
			o.replicas[index].status.Pending = []diskrecord.Stamp{o.replicas[0].status.Applied}
		}
		if err := diskrecord.Apply(&o.record, o.listDeletions([]ids.HostID{1})[0]); (err == nil) != expected {
			t.Errorf("the deletion beside %q returns %v, expected success: %t", successors, err, expected)
		}
	}
}

func TestLostDiskGetsReplicasOnlyBesideALeavingSource(t *testing.T) {
	for replicas, expectedCount := range map[string]int{
		"failed,failed,failed": 0, "failed,failed,filling blocked": 0, "failed,failed,notice failed": 0, "failed,failed,filling blocked notice": 3,
	} {
		o := makeObservation(t, strings.Split(replicas, ",")...)
		if o.record.Lost = true; o.countMissingReplicas() != expectedCount {
			t.Errorf("%q lacks %d replicas, expected %d", replicas, o.countMissingReplicas(), expectedCount)
		}
	}
}

func TestReplicasOutsideTheLogAdvanceToTheLatestCommitPoint(t *testing.T) {
	o := makeObservation(t, "later-writes", "", "outside", "outside lagging", "outside later-writes", "outside failed", "outside leaving")
	o.record.Log.Writer = testStart.GetWriter()
	if commitPoint, hosts := o.planAdvance(); commitPoint != o.replicas[0].status.Applied || !reflect.DeepEqual(hosts, []ids.HostID{3, 4}) {
		t.Errorf("hosts %v advance to %s, expected hosts 3 and 4 and the stamp of host 1", hosts, commitPoint)
	}
}

func TestRunningWriterLosesItsLogOnlyShortlyBeforeFewerThanTwoMembersRemain(t *testing.T) {
	for members, expected := range map[string]struct{ whileWritable, whileFrozen bool }{
		",":                                 {false, true},
		"notice leaving,notice leaving":     {false, true},
		"deadline leaving,":                 {true, true},
		"deadline leaving,,":                {false, true},
		"failed,failed":                     {false, true},
		"deadline leaving,deadline leaving": {true, true},
		"deadline leaving,failed":           {true, true},
	} {
		o := makeObservation(t, strings.Split(members+",outside lagging,outside lagging", ",")...)
		whileFrozen := o.isLogAbandoned(writerRunning)
		o.record.Log.Writer = o.record.GetWriter()
		if whileWritable := o.isLogAbandoned(writerRunning); whileWritable != expected.whileWritable || whileFrozen != expected.whileFrozen {
			t.Errorf("the log of %q is abandoned: %t while writable and %t while frozen, expected %+v", members, whileWritable, whileFrozen, expected)
		}
	}
}

func TestLaggingReplicasSucceedOnlyExpiringOnes(t *testing.T) {
	o := makeObservation(t, "deadline", "notice", "outside lagging", "outside lagging")
	if leaving := o.listLeavingHosts(); !reflect.DeepEqual(leaving, []ids.HostID{1}) {
		t.Errorf("hosts %v leave, expected host 1", leaving)
	}
}

func TestOnlyUrgentReplicasGoToLeavingHosts(t *testing.T) {
	for replicas, admitsLeavingHost := range map[string]bool{
		",,notice": false, ",notice,notice": true, "notice,notice,failed": true, "failed,failed,failed": false,
	} {
		o := makeObservation(t, strings.Split(replicas, ",")...)
		if request := o.buildDiskRequest(o.listKeptHosts()); request.MinLifetime > time.Minute != admitsLeavingHost || request.MinLifetime > time.Hour {
			t.Errorf("the request for %q is %+v", replicas, request)
		}
	}
}

func TestEndsAreTrimmedTogether(t *testing.T) {
	o := makeObservation(t, "", "", "")
	for endCount := 1; endCount <= minTrimmedEndCount; endCount++ {
		o.record.Ends = append(o.record.Ends, diskrecord.Stamp{Sequence: uint64(endCount)})
		command, isNeeded := o.planCommand()
		if isNeeded != (endCount == minTrimmedEndCount) || isNeeded && (diskrecord.Apply(&o.record, command) != nil || len(o.record.Ends) > 0) {
			t.Errorf("with %d ends, isNeeded is %t and the ends are then %v", endCount, isNeeded, o.record.Ends)
		}
	}
}

func TestUnavailability(t *testing.T) {
	for replicas, expected := range map[string]struct{ withWriter, withoutWriter bool }{
		",failed,failed":                        {false, false},
		"restarted,failed,failed":               {false, true},
		"restarted,restarted,failed":            {false, false},
		"failed,failed,failed":                  {true, true},
		"filling blocked,filling,failed":        {false, false},
		"filling blocked,missing,failed":        {true, true},
		"filling blocked,filling blocked":       {true, true},
		"lost-block long-hole,failed":           {true, true},
		"lost-block long-hole":                  {false, false},
		"lost-block,lost-block,failed":          {false, false},
		"outside,outside,failed,failed,missing": {false, true},
	} {
		o := makeObservation(t, strings.Split(replicas, ",")...)
		if o.isUnavailable(true) != expected.withWriter || o.isUnavailable(false) != expected.withoutWriter {
			t.Errorf("%q is unavailable: %t with a writer and %t without, expected %+v", replicas, o.isUnavailable(true), o.isUnavailable(false), expected)
		}
	}
}

func TestOnlyTheReplacementOfOneLaggingReplicaHasABudget(t *testing.T) {
	for replicas, expected := range map[string]bool{
		",,outside lagging": true, ",,outside lagging,filling": false, ",,outside lagging failed": false, ",,outside lagging notice": false,
		",,outside lagging missing": false, ",lagging,outside lagging": false, ",suspect,outside lagging": false, ",,failed": false,
	} {
		if actual := makeObservation(t, strings.Split(replicas, ",")...).lacksOnlyFastReplica(); actual != expected {
			t.Errorf("%q: the result is %t", replicas, actual)
		}
	}
}
