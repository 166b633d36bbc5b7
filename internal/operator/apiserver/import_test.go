package apiserver

import (
	"context"
	"errors"
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
)

type failingSource struct{ err error }

func (s failingSource) ReadAt(context.Context, []byte, int64) error { return s.err }

func TestPaddingIsOmittedOnlyForACorruptBlock(t *testing.T) {
	for readErr, expectedErr := range map[error]error{diskprotocol.ErrCorrupt: nil, diskrecord.ErrStaleEpoch: diskrecord.ErrStaleEpoch} {
		if padding, err := readPadding(t.Context(), failingSource{readErr}, 512, nil); padding != nil || !errors.Is(err, expectedErr) {
			t.Errorf("after the read error %v, the padding has %d bytes and the error %v, expected none and %v", readErr, len(padding), err, expectedErr)
		}
	}
}
