package diskservice

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 12, "number of seeds of TestRandomFaults")
)

const (
	faultStepCount   = 40
	extentBlockCount = replicastore.ExtentBlockCount
	// The two extents from firstBulkBlock on get large writes and discards.
	firstBulkBlock = 2 * extentBlockCount
	// maxGrowthCount growths may each add growthBytes.
	maxGrowthCount = 2
	growthBytes    = 3 * replicastore.ExtentBytes
)

// contendedBlocks are read and overwritten all the time, like the last block of the disk.
var contendedBlocks = []int64{0, 1, 127, 128}

// faultRun is the state of one seed.
type faultRun struct {
	*testCluster
	ctx     context.Context
	bucket  *objectstoretest.Bucket
	history blockHistory
	clients sync.WaitGroup
	// The blocks of appendedExtents are written once, so that no later write hides the loss of an earlier one.
	appendedExtents []int64
	appendedCount   atomic.Int64
	// growthCount growths have been confirmed.
	growthCount atomic.Int64
	epoch       ids.Epoch
	// device is the latest one, and runs on owner.
	device *diskclient.Device
	owner  *testHost
	// destructionBudget more hosts may crash for good or get corrupt files.
	destructionBudget int
	// destructiveFaultCount counts those faults and the rollback.
	destructiveFaultCount int
	hasCorruptFiles       bool
	endedHosts            []*testHost
	// deadlines has the hosts whose notice will not be withdrawn.
	deadlines map[*testHost]time.Time
}

// TestRandomFaults leaves superseded writers running. Each block must be a linearizable register. At the end the disk must be
// readable and at full strength, unless explainUnavailability accepts its loss. A seed fixes the faults and the latencies, not
// the order of goroutines.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r, options := newFaultRun(seed)
			runCluster(t, options, func(c *testCluster) {
				r.testCluster = c
				r.injectFaults(seed/6%2 == 0)
				r.checkDisk()
			})
		})
	}
}

func newFaultRun(seed uint64) (*faultRun, clusterOptions) {
	random := rand.New(rand.NewPCG(seed, 2))
	r := &faultRun{
		destructionBudget: int(seed / 2 % 3), bucket: objectstoretest.NewBucket(), appendedExtents: []int64{4, 5, 6, 7},
		history: blockHistory{operations: map[int64][]porcupine.Operation{}}, deadlines: map[*testHost]time.Time{},
	}
	// Nothing replaces voters here, and a group of five does not survive the loss of two beside a restart.
	options := clusterOptions{seed: seed, hostCount: 7, hasStorageVoters: seed%2 == 1 && r.destructionBudget < 2, linkRate: []int64{0, 0, 4e6, 2e7}[random.IntN(4)]}
	if usedCount := []int{0, 0, 0, 8, 60}[random.IntN(5)]; usedCount > 0 {
		const extentCount = 600 // The table has five chunks.
		options.sizeBytes = extentCount * replicastore.ExtentBytes
		for _, extent := range random.Perm(extentCount - 8)[:usedCount] {
			r.appendedExtents = append(r.appendedExtents, int64(8+extent))
		}
	}
	hasObjectStore := random.IntN(2) == 0
	options.configure = func(config *Config) {
		if config.WitnessPath = "/progress"; hasObjectStore {
			store := r.bucket.OpenStore(config.Transport.GetScheduler())
			config.GetObjectStore, config.CheckpointInterval = func() *objectstore.Store { return store }, 2*time.Second
		}
	}
	return r, options
}

func (r *faultRun) injectFaults(hasRollback bool) {
	ctx, cancel := context.WithCancel(r.Context())
	defer r.clients.Wait()
	defer cancel()
	r.ctx = ctx
	r.network.SetLatency(100*time.Microsecond, time.Duration(1+r.random.IntN(30))*time.Millisecond)
	r.startWriter(r.hosts[0], diskrecord.Handoff{})
	var snapshot *diskVolume
	var snapshotHost ids.HostID
	rolledBack, snapshotStep := r.hosts[r.random.IntN(4)], r.random.IntN(faultStepCount-10)
	rollbackStep := snapshotStep + 1 + r.random.IntN(9)
	for step := range faultStepCount {
		// Short delays aim a fault at the takeover or the change of members that the previous one has caused.
		time.Sleep(time.Duration(r.random.Int64N(1 << (22 + r.random.IntN(11)))))
		if step == snapshotStep {
			snapshot, snapshotHost = rolledBack.diskFS.CrashClone(vfs.CrashCloneCfg{}), rolledBack.id
		}
		if step == rollbackStep && hasRollback && rolledBack.id == snapshotHost {
			r.logFault("rollback", rolledBack)
			r.crashHost(rolledBack)
			rolledBack.diskFS = snapshot
			r.destructiveFaultCount++
		}
		r.endRevokedHosts()
		if host := r.drawHost(); host.stop != nil {
			r.injectFault(host)
		} else {
			r.restartHost(host)
		}
	}
	clear(r.deadlines)
	r.removeFaults()
	r.restartHosts()
}

func (r *faultRun) drawHost() *testHost { return r.hosts[r.random.IntN(len(r.hosts))] }

func (r *faultRun) getSizeBytes() int64 {
	return r.options.sizeBytes + r.growthCount.Load()*growthBytes
}

// listUsedExtents returns the extents that may have been written, and one beside each growth that has not.
func (r *faultRun) listUsedExtents() []int64 {
	extents := append([]int64{0, 1, 2, 3}, r.appendedExtents...)
	for sizeBytes := r.options.sizeBytes; sizeBytes <= r.getSizeBytes(); sizeBytes += growthBytes {
		extents = append(extents, sizeBytes/replicastore.ExtentBytes-2, sizeBytes/replicastore.ExtentBytes-1)
	}
	return slices.Compact(slices.Sorted(slices.Values(extents)))
}

func (r *faultRun) startWriter(host *testHost, handoff diskrecord.Handoff) {
	r.epoch++
	sizeBytes := r.getSizeBytes()
	device := host.service.AttachAfterHandoff(testDisk, sizeBytes, r.epoch, handoff)
	r.device, r.owner = device, host
	for range 4 {
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		r.clients.Go(func() {
			for device.Err() == nil && workqueue.SleepWhileActive(r.ctx, 1+time.Duration(random.Int64N(1<<(12+random.IntN(19))))) {
				_ = r.accessBlocks(device, sizeBytes/blockSize, random) // The history has the outcome.
			}
		})
	}
}

// getAppendedBlock spreads consecutive numbers over the extents.
func (r *faultRun) getAppendedBlock(number int64) (index int64, isValid bool) {
	extentCount := int64(len(r.appendedExtents))
	return r.appendedExtents[number%extentCount]*extentBlockCount + number/extentCount%extentBlockCount, number < extentCount*extentBlockCount
}

func (r *faultRun) accessBlocks(device *diskclient.Device, blockCount int64, random *rand.Rand) error {
	index := append(slices.Clip(contendedBlocks), blockCount-1)[random.IntN(len(contendedBlocks)+1)]
	bulkOffset := random.Int64N(extentBlockCount)
	switch kind := random.IntN(200); {
	case kind < 1:
		return r.history.writeBlocks(r.ctx, device, firstBulkBlock+bulkOffset%2*extentBlockCount, extentBlockCount)
	case kind < 2:
		return r.history.discardBlocks(r.ctx, device, firstBulkBlock+bulkOffset, 2*extentBlockCount-bulkOffset)
	case kind < 6:
		return r.history.writeBlocks(r.ctx, device, firstBulkBlock+2*bulkOffset, 2)
	case kind < 10:
		return r.history.readBlocks(r.ctx, device, firstBulkBlock+2*bulkOffset, 2)
	case kind < 60:
		return r.history.readBlocks(r.ctx, device, index, 1)
	case kind < 80:
		index, _ = r.getAppendedBlock(random.Int64N(r.appendedCount.Load() + 1))
		return r.history.readBlocks(r.ctx, device, index, 1)
	case kind < 100:
		return r.history.discardBlocks(r.ctx, device, index, 1)
	case kind < 160:
		if appended, isValid := r.getAppendedBlock(r.appendedCount.Add(1)); isValid {
			index = appended
		}
	}
	return r.history.writeBlocks(r.ctx, device, index, 1)
}
