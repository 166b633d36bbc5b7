package apiserver

import "testing"

func TestOnlyAClearMajorityOfManyPeersReplacesTheProbe(t *testing.T) {
	for name, test := range map[string]struct {
		responsiveCount, suspectCount int
		expected                      bool
	}{
		"healthy":       {66, 0, true},
		"lost zone":     {44, 22, true},
		"even split":    {35, 31, false},
		"isolated zone": {22, 44, false},
		"small fleet":   {8, 0, false},
	} {
		if actual := isWellConnected(test.responsiveCount, test.suspectCount); actual != test.expected {
			t.Errorf("%s: the result is %t, expected %t", name, actual, test.expected)
		}
	}
}
