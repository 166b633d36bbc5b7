//go:build !race

package diskservice_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/disk/objectstore/objectstoretest"
)

// No staying host has space, and the guest writes new blocks several times as fast as the store takes them.
func TestWritesUnderANoticeDoNotOutrunTheStoreThatAloneKeepsThem(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		storeRate     int64
		minWriteCount int
	}{"slow store": {48 << 10, 30}, "fast store": {0, 800}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const writeBlockCount, notice = 8, 2 * time.Minute
				r := newScenarioRun(t, nil)
				r.runScript("cluster 6 store random-data extents=64; leave-free 0 4 5 6; attach w; write 0; checkpoint")
				r.bucket.SetFaults(objectstoretest.Faults{PutBytesPerSecond: test.storeRate})
				r.runScript("notice 2m 1 2 3")
				ctx, cancel := context.WithTimeout(t.Context(), notice)
				defer cancel()
				writeCount := 0
				for first := int64(0); ctx.Err() == nil; first += writeBlockCount {
					var data []byte
					for index := range int64(writeBlockCount) {
						data = append(data, r.disk.encodeBlock(first+index, 1)...)
					}
					if r.disk.device.WriteAt(ctx, data, first*blockSize) == nil {
						writeCount++
						time.Sleep(100 * time.Millisecond)
					}
				}
				checkpointed, committed := (&deadlineRun{scenarioRun: r}).getLatestRecord().Checkpoints.Latest.Stamp, r.disk.device.Suspend().Final
				if t.Logf("%d writes were acknowledged", writeCount); checkpointed.IsBefore(committed) || writeCount < test.minWriteCount {
					t.Errorf("at the deadline the checkpoint is at %v, expected the commit point %v and at least %d writes", checkpointed, committed, test.minWriteCount)
				}
			})
		})
	}
}
