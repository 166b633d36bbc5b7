package apiserver

import (
	"context"
	"testing"

	"golang.org/x/sync/errgroup"
)

// discardRecorder takes one request at a time.
type discardRecorder struct {
	imageDestination
	end, maxLength int64
}

func (r *discardRecorder) DiscardRange(_ context.Context, offset, length int64) error {
	if offset == r.end {
		r.end, r.maxLength = offset+length, max(r.maxLength, length)
	}
	return nil
}

func TestImportSplitsLargeHole(t *testing.T) {
	const holeBytes = 10<<30 + importExtentBytes
	recorder := &discardRecorder{}
	writer := &imageWriter{ctx: t.Context(), device: recorder, requests: &errgroup.Group{}}
	writer.requests.SetLimit(1)
	writer.appendZeros(holeBytes)
	writer.flushHole()
	if err := writer.requests.Wait(); err != nil || recorder.end != holeBytes || recorder.maxLength > 1<<30 {
		t.Errorf("consecutive discards of up to %d bytes end at %d with error %v, expected at most 1 GiB each up to %d", recorder.maxLength, recorder.end, err, int64(holeBytes))
	}
}
