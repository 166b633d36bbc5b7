//go:build !race

package diskservice_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/disk/objectstore/objectstoretest"
)

// No staying host has space. After 20 s of writes that the store uploads in time, the guest submits 340 s of upload time at once.
func TestWriteBurstUnderANoticeIsLimitedToTheUploadRate(t *testing.T) {
	t.Parallel()
	const slowRate, burstBlockCount, notice = 48 << 10, 4096, 2 * time.Minute
	for name, test := range map[string]struct {
		storeRate int64
		// The writes before the burst overwrite the first blockCount blocks at this interval.
		blockCount                      int64
		interval                        time.Duration
		isCompressible, isBurstExpected bool
	}{
		"after small writes":  {slowRate, 1, 200 * time.Millisecond, false, false},
		"after overwrites":    {slowRate, 8, 20 * time.Millisecond, false, false},
		"after an idle guest": {slowRate, 1, 20 * time.Second, false, false},
		"fast store":          {0, 1, 200 * time.Millisecond, false, true},
		"after zero blocks":   {slowRate, 128, time.Second, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newScenarioRun(t, nil)
				r.runScript("cluster 6 store random-data extents=64; leave-free 0 4 5 6; attach w; write 0; checkpoint")
				r.bucket.SetFaults(objectstoretest.Faults{PutBytesPerSecond: test.storeRate})
				r.runScript("notice 2m 1 2 3")
				ctx, cancel := context.WithTimeout(t.Context(), notice)
				defer cancel()
				writeBlocks := func(blockCount int64, isCompressible bool) error {
					var data []byte
					for index := range blockCount {
						data = append(data, r.disk.encodeBlock(index, 1)...)
					}
					if isCompressible {
						clear(data)
					}
					return r.disk.device.WriteAt(ctx, data, 0)
				}
				for startTime := time.Now(); time.Since(startTime) < 20*time.Second; time.Sleep(test.interval) {
					if err := writeBlocks(test.blockCount, test.isCompressible); err != nil {
						t.Fatalf("write before the burst: %v", err)
					}
				}
				burstTime := time.Now()
				if err := writeBlocks(burstBlockCount, false); test.isBurstExpected && (err != nil || time.Since(burstTime) > 10*time.Second) {
					t.Errorf("the burst returned %v after %v, expected success within 10 s", err, time.Since(burstTime))
				}
				t.Logf("the burst took %v", time.Since(burstTime))
				<-ctx.Done()
				checkpointed, committed := (&deadlineRun{scenarioRun: r}).getLatestRecord().Checkpoints.Latest.Stamp, r.disk.device.Suspend().Final
				if checkpointed.IsBefore(committed) {
					t.Errorf("at the deadline the checkpoint is at %v, expected the commit point %v", checkpointed, committed)
				}
			})
		})
	}
}
