package simulation

import (
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// The removed copy has a value of epoch 2 that the model allows.
func TestOracleCountsCopiesThatReplaceAnAppliedValue(t *testing.T) {
	t.Parallel()
	makeCopy := func(hasValue bool, epoch ids.Epoch, data ...byte) storedCopy {
		stored := storedCopy{hasValue: []bool{hasValue}, applied: map[int]replicastore.Block{0: {Stamp: diskrecord.Stamp{Epoch: epoch}, Data: data}}}
		if hasValue {
			stored.allowedStamps = map[int]diskrecord.Stamp{0: {Epoch: epoch}}
		}
		return stored
	}
	for name, test := range map[string]struct {
		removed       storedCopy
		others        []storedCopy
		expectedCount int
	}{
		"same zeros":                        {makeCopy(true, 2), []storedCopy{makeCopy(true, 2)}, 1},
		"write between two discards":        {makeCopy(true, 2), []storedCopy{makeCopy(false, 3, 1), makeCopy(true, 4)}, 2},
		"wrong data after the last discard": {makeCopy(true, 2), []storedCopy{makeCopy(false, 3, 1), makeCopy(true, 2)}, 1},
		"write before the discard":          {makeCopy(true, 2), []storedCopy{makeCopy(false, 1, 1), makeCopy(true, 4)}, 1},
		"damaged block":                     {makeCopy(true, 2), []storedCopy{{hasValue: []bool{false}}}, 0},
		"wrong data beside a stored write":  {makeCopy(true, 2, 1), []storedCopy{makeCopy(false, 3, 2)}, 0},
	} {
		if count := countReplacingCopies(test.others, test.removed, 0); count != test.expectedCount {
			t.Errorf("%s: the count is %d, expected %d", name, count, test.expectedCount)
		}
	}
}
