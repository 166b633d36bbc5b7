package simulation

import "testing"

func TestLateChangeIsReportedUnlessItCouldNotHaveBeenSeen(t *testing.T) {
	write, discard, lateWrite, lateDiscard := blockValue{1, 1}, blockValue{1, 2}, blockValue{1, 3}, blockValue{1, 4}
	for _, seen := range []blockValue{{}, write, discard} {
		disk := diskModel{blocks: []blockModel{{current: seen, epoch: 3}}, discards: []diskChange{{discard, 0, 1}, {lateDiscard, 0, 1}}}
		for late, expected := range map[blockValue]bool{lateWrite: true, lateDiscard: seen == write} {
			if actual := disk.isContradicted(0, late); actual != expected {
				t.Errorf("change %v after a read of %v is contradicted: %t, expected %t", late, seen, actual, expected)
			}
		}
	}
}
