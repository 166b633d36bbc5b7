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

func TestRebuildDoesNotStallWritesDuringSlowTableCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const installCount = 100
		delaySync := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, replicaNamePrefix) {
				time.Sleep(2 * stallTimeout)
			}
			return nil
		})
		engine, err := Open(Config{FS: errorfs.Wrap(vfs.NewMem(), delaySync), Directory: "/disks", CapacityBytes: 2 * testSizeBytes, SegmentBytes: 64 * BlockSize})
		requireNoError(t, err)
		defer engine.Close()
		written, err := engine.CreateReplica(t.Context(), 1, testSizeBytes, State{})
		requireNoError(t, err)
		rebuilding, err := engine.CreateReplica(t.Context(), 2, testSizeBytes, State{Rebuilding: true})
		requireNoError(t, err)
		writeBatches(t, rebuilding, makeBatch(10, 0))
		inventory, err := rebuilding.InspectExtent(0, makeStamp(0))
		requireNoError(t, err)
		staged, err := rebuilding.StageExtent(inventory, makeBatch(4, 1, 2, 3, 4).Blocks, makeStamp(10), AcceptNoLoss)
		requireNoError(t, err)

		var rebuild sync.WaitGroup
		defer rebuild.Wait()
		rebuild.Go(func() {
			for range installCount {
				if err := rebuilding.CommitExtents(t.Context(), []StagedExtent{staged}); err != nil {
					t.Errorf("rebuild failed: %v", err)
					return
				}
			}
		})
		for sequence := uint64(1); sequence <= installCount; sequence++ {
			start := time.Now()
			requireNoError(t, written.WriteBatch(t.Context(), testVersion, makeBatch(sequence, 0), true))
			if elapsed := time.Since(start); elapsed > 0 {
				t.Fatalf("write %d waited for %v", sequence, elapsed)
			}
			time.Sleep(time.Second)
		}
	})
}
