package backup

import (
	"testing"

	"evac/internal/cluster/ownership/vmrecord"
)

func TestSelectSpec(t *testing.T) {
	makeSpec := func(memoryBytes, diskBytes int64) *vmrecord.Spec {
		return &vmrecord.Spec{Name: "db", MemoryBytes: memoryBytes, DiskBytes: diskBytes}
	}
	for name, test := range map[string]struct {
		// expected is nil for a conflict.
		restored, existing, stored, expected *vmrecord.Spec
	}{
		"no update":                       {makeSpec(1, 1), makeSpec(1, 1), makeSpec(1, 1), makeSpec(1, 1)},
		"update in the bucket":            {makeSpec(1, 1), makeSpec(1, 1), makeSpec(2, 2), makeSpec(2, 2)},
		"update by the operator":          {makeSpec(1, 1), makeSpec(2, 1), makeSpec(1, 1), makeSpec(2, 1)},
		"equal updates":                   {makeSpec(1, 1), makeSpec(2, 1), makeSpec(2, 1), makeSpec(2, 1)},
		"different updates":               {makeSpec(1, 1), makeSpec(2, 1), makeSpec(3, 1), nil},
		"update beside a larger backup":   {makeSpec(1, 1), makeSpec(2, 1), makeSpec(1, 2), makeSpec(2, 2)},
		"update beside a larger copy":     {makeSpec(1, 1), makeSpec(1, 2), makeSpec(2, 1), makeSpec(2, 2)},
		"no restored spec, larger backup": {nil, makeSpec(1, 1), makeSpec(1, 2), makeSpec(1, 2)},
		"no restored spec, difference":    {nil, makeSpec(1, 1), makeSpec(2, 1), nil},
	} {
		spec, isSelected := selectSpec(*test.stored, vmrecord.Record{Spec: *test.existing, RestoredSpec: test.restored})
		if isSelected != (test.expected != nil) || isSelected && !spec.Equal(*test.expected) {
			t.Errorf("%s: the spec is %+v (isSelected: %t), expected %+v", name, spec, isSelected, test.expected)
		}
	}
}
