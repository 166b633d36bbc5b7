package supervisor

import (
	"bytes"
	"math"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

func FuzzDiskHandoff(f *testing.F) {
	f.Add([]byte(nil), uint64(0))
	f.Add([]byte{1, 2, 200}, uint64(math.MaxUint64))
	f.Fuzz(func(t *testing.T, deviceState []byte, value uint64) {
		_, _, _ = cutDiskHandoff(deviceState) // It must not panic.
		epoch := ids.Epoch(value)
		expected := diskrecord.Handoff{Writer: diskrecord.Writer{Epoch: epoch, AttachCount: value}, Final: diskrecord.Stamp{Epoch: epoch, Sequence: value}}
		state, handoff, err := cutDiskHandoff(appendDiskHandoff(bytes.Clone(deviceState), expected))
		if err != nil || handoff != expected || !bytes.Equal(state, deviceState) {
			t.Errorf("the result is %x, %+v and %v, expected %x and %+v", state, handoff, err, deviceState, expected)
		}
	})
}
