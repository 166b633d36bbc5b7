package apiserver

import (
	"context"
	"strings"
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
)

type failingSource struct{ err error }

func (s failingSource) ReadAt(context.Context, []byte, int64) error { return s.err }

func TestImportFailsWithoutItsPadding(t *testing.T) {
	for readErr, expectedText := range map[error]string{diskprotocol.ErrCorrupt: "pad the image to 4096 bytes", diskrecord.ErrStaleEpoch: diskrecord.ErrStaleEpoch.Error()} {
		if _, err := readPadding(t.Context(), failingSource{readErr}, 512, nil); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("after the read error %v, the error is %v, expected %q", readErr, err, expectedText)
		}
	}
}
