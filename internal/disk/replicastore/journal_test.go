package replicastore

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestFillDoesNotStallWritesDuringSlowTableCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mergeCount = 100
		delaySync := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, replicaNamePrefix) {
				time.Sleep(2 * stallTimeout)
			}
			return nil
		})
		engine, err := Open(Config{FS: errorfs.Wrap(vfs.NewMem(), delaySync), Directory: "/disks", CapacityBytes: 2 * testSizeBytes, SegmentBytes: 64 * BlockSize})
		requireNoError(t, err)
		defer engine.Close()
		written, filled, source := createReplica(t, engine, 1), createReplica(t, engine, 2).copy.Load(), openCopy(t, vfs.NewMem(), testSizeBytes)
		commitEntries(t, source, makeEntry(1, 1, 2, 3, 4))
		commitEntries(t, filled, makeEntry(2, 0))
		request := filled.RequestFill(getCopyStatus(t, filled).Coverage.Holes, MaxOfferBytes)
		offer, err := transferOffer(source, request)
		requireNoError(t, err)

		var fill sync.WaitGroup
		defer fill.Wait()
		fill.Go(func() {
			for range mergeCount {
				if err := filled.MergeOffer(t.Context(), request, offer); err != nil {
					t.Errorf("fill failed: %v", err)
					return
				}
			}
		})
		for sequence := uint64(1); sequence <= mergeCount; sequence++ {
			start := time.Now()
			requireNoError(t, writeBatch(t.Context(), written, makeBatch(sequence, 0)))
			if elapsed := time.Since(start); elapsed > 0 {
				t.Fatalf("write %d waited for %v", sequence, elapsed)
			}
			time.Sleep(time.Second)
		}
	})
}
