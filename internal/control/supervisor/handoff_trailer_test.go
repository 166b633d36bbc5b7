package supervisor

import (
	"bytes"
	"math"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

func FuzzHandoffTrailer(f *testing.F) {
	f.Add([]byte(nil), uint64(0))
	f.Add([]byte{1, 2, 200}, uint64(math.MaxUint64))
	f.Fuzz(func(t *testing.T, deviceState []byte, value uint64) {
		_, _, _ = cutTrailer(deviceState) // It must not panic.
		epoch := ids.Epoch(value)
		disk := diskrecord.Handoff{Writer: diskrecord.Writer{Epoch: epoch, AttachCount: value}, Final: diskrecord.Stamp{Epoch: epoch, Sequence: value}}
		expected := handoffTrailer{Disk: disk, PermitLifetime: time.Duration(value)}
		state, trailer, err := cutTrailer(appendTrailer(bytes.Clone(deviceState), expected))
		if err != nil || trailer != expected || !bytes.Equal(state, deviceState) {
			t.Errorf("the result is %x, %+v and %v, expected %x and %+v", state, trailer, err, deviceState, expected)
		}
	})
}
