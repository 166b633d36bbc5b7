package diskprotocol

import (
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

func TestInventoryIncludesOnlyWhatItHasVerifiedAndApplied(t *testing.T) {
	stampAt := func(sequence uint64) diskrecord.Stamp { return diskrecord.Stamp{Epoch: 1, Sequence: sequence} }
	lackBlock := func(block int64, applied uint64) coverage.Coverage {
		return coverage.Coverage{Applied: stampAt(applied), Holes: coverage.NewSet(block, block+1, coverage.Interval{Through: stampAt(3)})}
	}
	listEntry := func(sequence uint64) []coverage.Interval {
		return []coverage.Interval{{After: stampAt(sequence - 1), Through: stampAt(sequence)}}
	}
	closed := diskrecord.Record{Log: diskrecord.Log{Writer: stampAt(1).GetWriter(), Start: stampAt(9)}}
	for name, test := range map[string]struct {
		staying, deleted Inventory
		isIncluded       bool
	}{
		"same lost block":  {Inventory{Coverage: lackBlock(5, 9), IsVerified: true}, Inventory{Coverage: lackBlock(5, 8)}, true},
		"other lost block": {Inventory{Coverage: lackBlock(5, 9), IsVerified: true}, Inventory{Coverage: lackBlock(6, 8)}, false},
		"read error": {
			Inventory{Coverage: lackBlock(5, 9), IsVerified: true}, Inventory{Coverage: lackBlock(5, 8), Unreadable: lackBlock(5, 8).Holes}, false,
		},
		"not verified": {Inventory{Coverage: lackBlock(5, 9)}, Inventory{Coverage: lackBlock(5, 8)}, false},
		"behind":       {Inventory{Coverage: lackBlock(5, 7), IsVerified: true}, Inventory{Coverage: lackBlock(5, 8)}, false},
		"committed entry": {
			Inventory{Coverage: lackBlock(5, 8), Pending: listEntry(9), IsVerified: true}, Inventory{Coverage: lackBlock(5, 8), Pending: listEntry(9)}, false,
		},
		"discarded entry": {Inventory{Coverage: lackBlock(5, 9), IsVerified: true}, Inventory{Coverage: lackBlock(5, 9), Pending: listEntry(10)}, true},
	} {
		if isIncluded := test.staying.Includes(test.deleted, closed); isIncluded != test.isIncluded {
			t.Errorf("%s: Includes is %t, expected %t", name, isIncluded, test.isIncluded)
		}
	}
}
