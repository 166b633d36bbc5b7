package blockstore

import (
	"testing"
	"time"

	"evac/internal/network/linksched"
)

func TestSecondCopyOutranksMemoryOnlyWhenThatMeetsTheDeadline(t *testing.T) {
	const neededTime = 36 * time.Second
	for _, test := range []struct {
		rank           int
		timeToDeadline time.Duration
		expected       linksched.Class
	}{
		{0, time.Hour, linksched.ClassUrgentRepair},
		{0, time.Second, linksched.ClassUrgentRepair},
		{1, 120 * time.Second, linksched.ClassRepair},
		{1, 60 * time.Second, linksched.ClassRepair},
		{1, 45 * time.Second, linksched.ClassUrgentRepair},
		{1, 30 * time.Second, linksched.ClassRepair},
		{2, 45 * time.Second, linksched.ClassRepair},
		{2, 60 * time.Second, linksched.ClassRepair},
	} {
		if actual := selectCopyClass(test.rank, neededTime, test.timeToDeadline); actual != test.expected {
			t.Errorf("rank %d with %v left has class %v, expected %v", test.rank, test.timeToDeadline, actual, test.expected)
		}
	}
}
