package multiraft

import "testing"

func TestSlownessIsCommonFromAQuarterOfTheHostsUntilAnEighth(t *testing.T) {
	for _, test := range []struct {
		slowCount, watchedCount int
		wasCommon, expected     bool
	}{
		{2, 2, true, false},
		{3, 12, false, true},
		{9, 40, false, false},
		{5, 40, true, true},
		{4, 40, true, false},
	} {
		if isSlownessCommon(test.slowCount, test.watchedCount, test.wasCommon) != test.expected {
			t.Errorf("%+v has the opposite result", test)
		}
	}
}
