package diskrisk

import (
	"slices"
	"testing"
)

func TestStayingHostsNeedSpaceForTwoCopies(t *testing.T) {
	empty, tiny := Space{CapacityBytes: 100, FreeBytes: 100}, Space{CapacityBytes: 10, FreeBytes: 10}
	full, unyielding := Space{CapacityBytes: 100, FreeBytes: 15, ThirdCopyBytes: 85}, Space{CapacityBytes: 100, FreeBytes: 15}
	for name, test := range map[string]struct {
		diskBytes, revokedBytes int64
		staying                 []Space
		expected                SpaceAssessment
	}{
		"no other host":                   {80, 240, nil, SpaceAssessment{}},
		"only smaller hosts":              {80, 240, []Space{tiny, tiny, tiny}, SpaceAssessment{}},
		"one empty host":                  {80, 240, []Space{empty}, SpaceAssessment{1, false}},
		"two empty hosts":                 {80, 240, []Space{empty, empty}, SpaceAssessment{2, false}},
		"one of two hosts has space":      {80, 240, []Space{{CapacityBytes: 900, FreeBytes: 900}, unyielding}, SpaceAssessment{2, true}},
		"three hosts with one other disk": {80, 240, slices.Repeat([]Space{full}, 3), SpaceAssessment{2, true}},
		"six hosts with two other disks":  {80, 240, slices.Repeat([]Space{full}, 6), SpaceAssessment{2, false}},
		"small disks on six full hosts":   {5, 255, slices.Repeat([]Space{full}, 3), SpaceAssessment{2, true}},
		"small disks on seven full hosts": {5, 255, slices.Repeat([]Space{full}, 4), SpaceAssessment{2, false}},
		"only second copies":              {20, 60, slices.Repeat([]Space{unyielding}, 9), SpaceAssessment{2, true}},
	} {
		if actual := assessSpace(test.diskBytes, test.revokedBytes, test.staying); actual != test.expected {
			t.Errorf("%s: the assessment is %+v, expected %+v", name, actual, test.expected)
		}
	}
}
