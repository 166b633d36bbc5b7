package wire

import (
	"net/netip"
	"reflect"
	"testing"
	"time"
)

type clonedPart struct{ Values []int }

type clonedRecord struct {
	clonedPart
	Address netip.Addr
	Time    time.Time
	Bytes   []byte
	Empty   []int
	Absent  *clonedPart
	Pointer *clonedPart
	Parts   []clonedPart
	Array   [1]clonedPart
	ByName  map[string]clonedPart
	Labels  map[string]string
	Any     any
}

func TestCloneSharesNothingWithItsOriginal(t *testing.T) {
	buildRecord := func() clonedRecord {
		return clonedRecord{
			clonedPart: clonedPart{[]int{1}}, Address: netip.MustParseAddr("fe80::1%eth0"), Time: time.Unix(2, 3), Bytes: []byte{4}, Empty: []int{},
			Pointer: &clonedPart{[]int{5}}, Parts: []clonedPart{{[]int{6}}}, Array: [1]clonedPart{{[]int{7}}},
			ByName: map[string]clonedPart{"a": {[]int{8}}}, Labels: map[string]string{"a": "b"}, Any: []int{9},
		}
	}
	original := buildRecord()
	cloned := Clone(original)
	if !reflect.DeepEqual(cloned, original) || cloned.Address != original.Address {
		t.Fatalf("the clone is %+v, expected %+v", cloned, original)
	}
	for _, values := range [][]int{cloned.Values, cloned.Pointer.Values, cloned.Parts[0].Values, cloned.Array[0].Values, cloned.ByName["a"].Values, cloned.Any.([]int)} {
		values[0] = 0
	}
	cloned.Bytes[0], cloned.ByName["b"], cloned.Labels["a"], cloned.Pointer.Values = 0, clonedPart{}, "", nil
	if expected := buildRecord(); !reflect.DeepEqual(original, expected) {
		t.Errorf("changes of the clone made the original %+v, expected %+v", original, expected)
	}
}
