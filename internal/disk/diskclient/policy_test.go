package diskclient

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

func TestMemberIsJudgedOnlyAgainstOthers(t *testing.T) {
	const millisecond, second = time.Millisecond, time.Second
	behind := func(count, stableCount int, lag time.Duration, change func(*lagObservation)) lagObservation {
		o := lagObservation{acknowledgementCount: count, stableAcknowledgementCount: stableCount, localFactor: 1, hostSilence: lag}
		if count >= 1 {
			o.lagAfterFirst = lag
		}
		if count >= 2 {
			o.lagAfterSecond = lag
		}
		change(&o)
		return o
	}
	keep, fail := func(*lagObservation) {}, func(o *lagObservation) { o.hasFailed = true }
	for name, test := range map[string]struct {
		observation           lagObservation
		isSilent, isRemovable bool
	}{
		"just behind two":          {behind(2, 2, 175*millisecond, keep), false, false},
		"far behind two":           {behind(2, 2, 200*millisecond, keep), false, true},
		"its host answers probes":  {behind(2, 2, 675*millisecond, func(o *lagObservation) { o.hostSilence = 0 }), false, false},
		"it answers only probes":   {behind(2, 2, 700*millisecond, func(o *lagObservation) { o.hostSilence = 0 }), false, true},
		"it has lagged before":     {behind(2, 2, 200*millisecond, func(o *lagObservation) { o.hostSilence, o.hasLaggedBefore = 0, true }), false, true},
		"behind a slow second":     {behind(2, 2, 900*millisecond, func(o *lagObservation) { o.secondWait = 250 * millisecond }), false, false},
		"far behind a slow second": {behind(2, 2, second, func(o *lagObservation) { o.secondWait = 250 * millisecond }), false, true},
		"most hosts are slow":      {behind(2, 2, 900*millisecond, func(o *lagObservation) { o.medianLatency = 50 * millisecond }), false, false},
		"its host is slow":         {behind(2, 2, 200*millisecond, func(o *lagObservation) { o.hostSilence, o.isHostSlow = 0, true }), false, true},
		"it is slow among late peers": {behind(2, 2, 400*millisecond, func(o *lagObservation) {
			o.isHostSlow, o.medianLatency, o.commonDelay = true, 100*millisecond, 400*millisecond
		}), false, true},
		"many peers are late":          {behind(2, 2, 775*millisecond, func(o *lagObservation) { o.commonDelay = 200 * millisecond }), false, false},
		"the network is congested":     {behind(2, 2, 3*second, func(o *lagObservation) { o.commonDelay = 360 * millisecond }), false, false},
		"far later than those":         {behind(2, 2, 800*millisecond, func(o *lagObservation) { o.commonDelay = 200 * millisecond }), false, true},
		"behind one among late peers":  {behind(1, 1, 19*second, func(o *lagObservation) { o.commonDelay = second }), false, false},
		"behind two of a slow writer":  {behind(2, 2, 1500*millisecond, func(o *lagObservation) { o.localFactor = 8 }), false, false},
		"behind a leaving host":        {behind(2, 1, 9*second, keep), false, false},
		"silent beside a leaving host": {behind(2, 1, 10*second, keep), true, true},
		"behind one":                   {behind(1, 1, 9*second, keep), false, false},
		"silent beside one":            {behind(1, 1, 10*second, keep), true, false},
		"behind a slow first":          {behind(1, 1, 19*second, func(o *lagObservation) { o.firstWait = second }), false, false},
		"nobody has the round":         {behind(0, 0, time.Hour, keep), false, false},
		"failed beside two":            {behind(2, 0, 0, fail), true, true},
		"failed beside one":            {behind(1, 1, 0, fail), true, false},
	} {
		if o := test.observation; o.isSilent() != test.isSilent || o.isRemovable() != test.isRemovable {
			t.Errorf("%s: isSilent is %t and isRemovable %t, expected %t and %t", name, o.isSilent(), o.isRemovable(), test.isSilent, test.isRemovable)
		}
	}
}

func TestLaggingMemberThatCannotBeRemovedNeedsASuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		observation lagObservation
		expected    bool
	}{
		"behind one":              {lagObservation{isHostSlow: true, stableAcknowledgementCount: 1, lagAfterFirst: minLagTimeout, localFactor: 1}, true},
		"just behind one":         {lagObservation{isHostSlow: true, stableAcknowledgementCount: 1, lagAfterFirst: minLagTimeout - 1, localFactor: 1}, false},
		"the writer is slow":      {lagObservation{isHostSlow: true, stableAcknowledgementCount: 1, lagAfterFirst: minLagTimeout, localFactor: 2}, false},
		"two others can continue": {lagObservation{isHostSlow: true, stableAcknowledgementCount: 2, lagAfterFirst: time.Second, localFactor: 1}, false},
		"behind a leaving host":   {lagObservation{stableAcknowledgementCount: 1, lagAfterFirst: time.Second, lagAfterSecond: time.Second, localFactor: 1}, true},
		"its host seems healthy":  {lagObservation{stableAcknowledgementCount: 1, lagAfterFirst: 5 * time.Second, localFactor: 1}, false},
	} {
		if actual := test.observation.needsSuccessor(); actual != test.expected {
			t.Errorf("%s: needsSuccessor is %t", name, actual)
		}
	}
}

func TestPlannedMembers(t *testing.T) {
	type o = replicaObservation
	var (
		working        = o{memberIncarnation: 1}
		silent         = o{memberIncarnation: 1, isSilent: true}
		removable      = o{memberIncarnation: 1, isRemovable: true}
		restarted      = o{memberIncarnation: 1, isSilent: true, offeredIncarnation: 2}
		leaving        = o{memberIncarnation: 1, isLeaving: true}
		offered        = o{offeredIncarnation: 2}
		offeredLeaving = o{offeredIncarnation: 2, isLeaving: true}
	)
	for name, test := range map[string]struct {
		replicas []o
		// expected has the incarnation of each replica in the log, or zero.
		expected []ids.Incarnation
	}{
		"nothing to change":                     {[]o{working, working, working, {}}, []ids.Incarnation{1, 1, 1, 0}},
		"a lagging member leaves":               {[]o{working, working, removable}, []ids.Incarnation{1, 1, 0}},
		"a new replica joins":                   {[]o{working, working, offered}, []ids.Incarnation{1, 1, 2}},
		"a restarted member joins again":        {[]o{working, restarted}, []ids.Incarnation{1, 2}},
		"a spare joins before a removal":        {[]o{working, silent, offered}, []ids.Incarnation{1, 1, 2}},
		"a leaving member leaves":               {[]o{working, working, leaving}, []ids.Incarnation{1, 1, 0}},
		"it waits until its successor works":    {[]o{working, leaving, offered}, []ids.Incarnation{1, 1, 2}},
		"it stays beside a silent member":       {[]o{working, silent, leaving}, []ids.Incarnation{1, 1, 1}},
		"it stays while another is removed":     {[]o{working, removable, leaving}, []ids.Incarnation{1, 0, 1}},
		"a leaving replica stays outside":       {[]o{working, working, offeredLeaving}, []ids.Incarnation{1, 1, 0}},
		"unless the log has too few that work":  {[]o{working, silent, offeredLeaving}, []ids.Incarnation{1, 1, 2}},
		"all members leave, so none is removed": {[]o{leaving, leaving, leaving}, []ids.Incarnation{1, 1, 1}},
	} {
		for index := range test.replicas {
			test.replicas[index].host = ids.HostID(index)
		}
		actual := make([]ids.Incarnation, len(test.replicas))
		for _, member := range planMembers(test.replicas, diskrecord.MinCopyCount) {
			actual[member.Host] = member.Incarnation
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the incarnations are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestCommitWaitsForStayingHosts(t *testing.T) {
	for name, test := range map[string]struct {
		observation noticeObservation
		expected    bool
	}{
		"two staying members":                {noticeObservation{2, 5, true, 2, true, 0, 0}, true},
		"one, just after the notice":         {noticeObservation{1, 5, true, 3, true, stableWaitReadCount - 1, 0}, false},
		"one, and none has joined":           {noticeObservation{1, 5, true, 3, true, stableWaitReadCount, 0}, true},
		"one, near the deadline":             {noticeObservation{1, 5, true, 1, true, stableWaitReadCount, 0}, false},
		"one, and no host has room":          {noticeObservation{1, 5, true, 1, false, stableWaitReadCount, 0}, true},
		"the only staying host":              {noticeObservation{1, 1, true, 1, false, 0, 0}, true},
		"all members have deadlines":         {noticeObservation{0, 5, false, 3, true, 100, 0}, false},
		"no staying host has room":           {noticeObservation{0, 5, false, 2, false, stableWaitReadCount, 0}, true},
		"the leader is still searching":      {noticeObservation{0, 5, false, 3, false, stableWaitReadCount - 1, 3}, false},
		"no room, near the deadlines":        {noticeObservation{0, 5, false, 1, false, 100, 0}, false},
		"a cut successor, distant deadlines": {noticeObservation{0, 5, false, 3, true, stableWaitReadCount, 2}, true},
		"every host has a notice":            {noticeObservation{0, 0, false, 0, false, 0, 0}, true},
	} {
		if actual := test.observation.mayCommit(); actual != test.expected {
			t.Errorf("%s: mayCommit is %t", name, actual)
		}
	}
}

func TestLastWriteOfABlockPrevailsInAnEntry(t *testing.T) {
	makeData := func(value byte, blockCount int) []byte { return bytes.Repeat([]byte{value}, blockCount*blockSize) }
	writes := slices.Concat(splitWrite(makeData(1, 3), 31), []queuedWrite{{first: 0, count: 1 << 30}}, splitWrite(makeData(2, 1), 32))
	entry := buildEntry(writes, diskrecord.Stamp{Sequence: 2}, diskrecord.Stamp{Sequence: 1})
	var values []int64
	for _, block := range entry.Blocks {
		values = append(values, block.Index, int64(block.Data[0]))
	}
	if expected := []int64{31, 1, 32, 2, 33, 1}; !slices.Equal(values, expected) || len(entry.Discards) != 1 || len(writes) != 4 {
		t.Errorf("%d writes give the indexes and values %v and the discards %v, expected %v", len(writes), values, entry.Discards, expected)
	}
}

func TestLogOfTwoMembersNeedsACommitLimit(t *testing.T) {
	for memberCount, expected := range map[int]bool{1: false, 2: true, 3: false} {
		if isNeeded := needsCommitLimit(make([]diskrecord.Member, memberCount)); isNeeded != expected {
			t.Errorf("the result is %t for %d members", isNeeded, memberCount)
		}
	}
}

func TestLogWithOneSurvivingMemberNeedsACommitLimit(t *testing.T) {
	working, refusing := replicaObservation{memberIncarnation: 1}, replicaObservation{memberIncarnation: 1, hasRefused: true}
	ending, rejoining := replicaObservation{memberIncarnation: 1, isEnding: true}, replicaObservation{memberIncarnation: 2, hasRefused: true}
	for name, test := range map[string]struct {
		replicas []replicaObservation
		expected bool
	}{
		"only member":     {[]replicaObservation{working}, false},
		"two work":        {[]replicaObservation{working, working, ending}, false},
		"one refuses":     {[]replicaObservation{working, refusing}, true},
		"one rejoins":     {[]replicaObservation{working, rejoining}, false},
		"the others end":  {[]replicaObservation{ending, ending, working}, true},
		"all members end": {[]replicaObservation{ending, ending}, false},
	} {
		var members []diskrecord.Member
		for index := range test.replicas {
			test.replicas[index].host = ids.HostID(index + 1)
			members = append(members, diskrecord.Member{Host: test.replicas[index].host, Incarnation: 1})
		}
		if actual := hasSoleSurvivor(members, test.replicas); actual != test.expected {
			t.Errorf("%s: the result is %t", name, actual)
		}
	}
}
