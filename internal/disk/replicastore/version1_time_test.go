package replicastore

import (
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestMigrationReadsOneReplicaConcurrentlyAndLogsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const extentCount, readLatency = 1024, time.Second
		d := directory{vfs.NewMem(), testDirectory}
		requireNoError(t, d.fs.MkdirAll(d.path, 0o700))
		requireNoError(t, d.replaceFile(manifestName, encodeVersion1Manifest(fields{"SegmentBytes": 1 << 20, "Replicas": []fields{
			{"FileID": 1, "Disk": 1, "SizeBytes": extentCount * ExtentBytes, "Allocated": slices.Repeat([]uint64{math.MaxUint64}, extentCount/64)},
		}})))
		var output strings.Builder
		config := newTestConfig(errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, replicaNamePrefix) {
				time.Sleep(readLatency)
			}
			return nil
		})))
		config.Logger = slog.New(slog.NewTextHandler(&output, nil))
		start := time.Now()
		engine, err := Open(config)
		requireNoError(t, err)
		engine.Close()
		if duration, limit := time.Since(start), extentCount/migrationConcurrency*readLatency; duration > limit || !strings.Contains(output.String(), "remaining_time=") {
			t.Fatalf("the migration took %v, expected at most %v and a progress message in:\n%s", duration, limit, &output)
		}
	})
}
