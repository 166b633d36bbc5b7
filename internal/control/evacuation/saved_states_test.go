package evacuation

import (
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/hoststate"
)

func TestDecideCopyAction(t *testing.T) {
	const staying, draining = hoststate.UnlimitedLifetime, hoststate.DrainLifetime
	newLocal := func(lifetime time.Duration) observedCopy {
		return observedCopy{isLocal: true, isConfirmed: true, lifetime: lifetime}
	}
	newOther := func(lifetime time.Duration) observedCopy { return observedCopy{isConfirmed: true, lifetime: lifetime} }
	silent := observedCopy{lifetime: staying}
	unreadable := observedCopy{isUnusable: true, lifetime: staying}
	unreadableLocal := observedCopy{isLocal: true, isUnusable: true, lifetime: staying}
	for name, test := range map[string]struct {
		copies                                             []observedCopy
		isShortOfSpace, isResuming, mayAwait, isUnverified bool
		expected                                           copyAction
	}{
		"one copy":                           {copies: []observedCopy{newLocal(staying)}, expected: replicateCopy},
		"one copy of a resuming VM":          {copies: []observedCopy{newLocal(staying)}, isResuming: true, expected: keepCopy},
		"one copy on a full disk":            {copies: []observedCopy{newLocal(staying)}, isShortOfSpace: true, expected: replicateCopy},
		"one copy under a notice":            {copies: []observedCopy{newLocal(time.Minute)}, isResuming: true, expected: rescueCopy},
		"two copies":                         {copies: []observedCopy{newLocal(staying), newOther(staying)}, expected: keepCopy},
		"two copies and a full disk":         {copies: []observedCopy{newLocal(staying), newOther(staying)}, isShortOfSpace: true, expected: removeCopy},
		"full disk beside a silent holder":   {copies: []observedCopy{newLocal(staying), silent}, isShortOfSpace: true, expected: keepCopy},
		"the other holder leaves":            {copies: []observedCopy{newOther(draining), newLocal(staying)}, expected: replicateCopy},
		"the other holder stays":             {copies: []observedCopy{newLocal(draining), newOther(staying)}, expected: removeCopy},
		"it has yet to make its second copy": {copies: []observedCopy{newLocal(time.Minute), newOther(staying)}, mayAwait: true, expected: keepCopy},
		"it has made its second copy":        {copies: []observedCopy{newLocal(time.Minute), newOther(staying), newOther(staying)}, mayAwait: true, expected: removeCopy},
		"the holder that stays is silent":    {copies: []observedCopy{silent, newLocal(time.Minute)}, expected: rescueCopy},
		"the successor is unverified":        {copies: []observedCopy{newLocal(time.Minute), newOther(staying)}, isUnverified: true, expected: rescueCopy},
		"full disk and an unverified copy":   {copies: []observedCopy{newLocal(staying), newOther(staying)}, isShortOfSpace: true, isUnverified: true, expected: keepCopy},
		"the other copy is unreadable":       {copies: []observedCopy{unreadable, newLocal(staying)}, expected: replicateCopy},
		"the local copy is unreadable":       {copies: []observedCopy{unreadableLocal, newOther(staying)}, expected: removeCopy},
		"the only copy is unreadable":        {copies: []observedCopy{unreadableLocal}, expected: keepCopy},
		"both leave, and this one is older":  {copies: []observedCopy{newLocal(time.Minute), newOther(time.Minute + time.Second)}, expected: rescueCopy},
		"the other deadline is unknown":      {copies: []observedCopy{newLocal(time.Minute), newOther(draining)}, expected: rescueCopy},
		"both leave, and this one is newer":  {copies: []observedCopy{newOther(time.Minute), newLocal(time.Minute + time.Second)}, expected: keepCopy},
		"both leave, and this one later":     {copies: []observedCopy{newOther(time.Minute), newLocal(time.Hour)}, expected: rescueCopy},
	} {
		if action := decideCopyAction(test.copies, copyConditions{test.isShortOfSpace, test.isResuming, test.mayAwait, test.isUnverified}); action != test.expected {
			t.Errorf("%s: the action is %d, expected %d", name, action, test.expected)
		}
	}
}

func TestFindLostSaves(t *testing.T) {
	newSave := func(name string, priority int32) PlannedSave {
		return PlannedSave{VM: name, Priority: priority, SizeBytes: 10, WireBytes: 6 * testRate, TimeToDeadline: 10 * time.Second}
	}
	low, high, reserved := newSave("low", 0), newSave("high", 1), newSave("reserved", 2)
	reserved.Holder = 1
	for name, test := range map[string]struct {
		saves, expected []PlannedSave
		roomBytes       [2]int64
	}{
		"each has a holder":           {saves: []PlannedSave{low, high}, roomBytes: [2]int64{10, 10}},
		"one holder lacks the time":   {saves: []PlannedSave{low, high}, roomBytes: [2]int64{20, 0}, expected: []PlannedSave{low}},
		"no holder has the space":     {saves: []PlannedSave{high}, roomBytes: [2]int64{9, 9}, expected: []PlannedSave{high}},
		"reserved space is not asked": {saves: []PlannedSave{high, reserved}, roomBytes: [2]int64{0, 10}},
	} {
		holders := []HolderCapacity{{1, testRate, test.roomBytes[0]}, {2, testRate, test.roomBytes[1]}}
		if lost := FindLostSaves(test.saves, holders); !slices.Equal(lost, test.expected) {
			t.Errorf("%s: %+v are lost, expected %+v", name, lost, test.expected)
		}
	}
}
