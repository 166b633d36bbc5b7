package conversion_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the tests of random states")
	seedCount = flag.Uint64("seed-count", 1, "number of seeds for each random state")
)

// runRandomStates calls test for each seed and each matching state, with hosts that have not started.
func runRandomStates(t *testing.T, pattern string, test func(*conversionRun)) {
	paths, err := filepath.Glob(getStatePath(pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no state matches %s: %v", pattern, err)
	}
	for index, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), stateSuffix)
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(name, "/seed=", seed), func(t *testing.T) {
				runCluster(t, seed<<8+uint64(index), func(c *testCluster) {
					c.linkRate = 4e6
					c.network.SetLatency(100*time.Microsecond, time.Duration(1+c.random.IntN(20))*time.Millisecond)
					test(c.loadState(name))
				})
			})
		}
	}
}

// TestRandomStatesConvert converts under further power losses. Each block must be a linearizable register across the conversion,
// and the disk must return to full strength. A seed fixes the faults and the latencies, not the order of goroutines.
func TestRandomStatesConvert(t *testing.T) {
	runRandomStates(t, "random-*", (*conversionRun).checkConversion)
}

func (r *conversionRun) drawHost() *testHost { return r.hosts[r.random.IntN(len(r.hosts))] }

// sleepRandomly draws the logarithm of the duration, so that a short one aims the next fault at the effect of the last.
func (r *conversionRun) sleepRandomly(maxExponent int) {
	time.Sleep(time.Duration(r.random.Int64N(1 << (21 + r.random.IntN(maxExponent-20)))))
}

func (r *conversionRun) attachLoggedDevice(host *testHost) loggedDevice {
	device := r.attachDisk(host)
	return loggedDevice{Device: device, log: r.log, epoch: r.epoch}
}

func (r *conversionRun) checkConversion() {
	lateHost := r.drawHost()
	for range r.random.IntN(4) {
		r.startHosts(slices.DeleteFunc(r.listAllHosts(), func(host *testHost) bool { return host == lateHost })...)
		time.Sleep(time.Duration(r.random.IntN(4)) * time.Second)
		r.sleepRandomly(30)
		r.crashHosts(slices.DeleteFunc(r.listAllHosts(), func(*testHost) bool { return r.random.IntN(3) == 0 })...)
	}
	device, values, err := r.readWholeDisk()
	if err != nil {
		r.Fatalf("a read returns %v; the record is %+v", err, r.readRecord())
	}
	for index := range values {
		if !r.log.isLinearizable(index) {
			r.Fatalf("the operations on block %d are not linearizable: %+v\nthe conversion is %+v", index, r.log.Accesses[index], r.readRecord().Log.Conversion)
		}
	}
	r.requireSuccess(device.writeBlocks(r.newContext(), 0, 1))
	values[0] = r.log.Accesses[0][len(r.log.Accesses[0])-1].Value
	r.requireFullStrength(device, values)
}

// readWholeDisk starts all hosts. Its first attempts may find a report of a loss that their return has ended.
func (r *conversionRun) readWholeDisk() (device loggedDevice, values []uint64, err error) {
	r.startHosts(r.listAllHosts()...)
	for deadline := time.Now().Add(3 * time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Second) {
		device = r.attachLoggedDevice(r.drawHost())
		if values, err = device.readBlocks(r.newContext(), 0, testBlockCount); err == nil {
			break
		}
	}
	return device, values, err
}

// requireFullStrength also requires that each replica alone proves values, and that no other host keeps files.
func (r *conversionRun) requireFullStrength(device loggedDevice, values []uint64) {
	r.waitUntilRecord("the disk is at full strength", func(record diskrecord.Record) bool {
		fileCount := 0
		for _, host := range r.hosts {
			usage := host.service.GetUsage()
			fileCount += len(usage.Replicas) + len(usage.Quarantined)
		}
		return fileCount == diskrecord.TargetReplicaCount && len(record.Replicas) == fileCount && len(record.ListCompleteHosts()) == fileCount
	})
	device.Close()
	r.waitUntilRecord("the log is closed", func(record diskrecord.Record) bool { return !record.Log.IsOpen() })
	record := r.readRecord()
	for _, host := range slices.DeleteFunc(slices.Clone(r.hosts), func(host *testHost) bool { return !record.HasReplica(host.id) }) {
		var blocks []replicastore.Block
		r.waitUntilRecord(host.name+" proves every block", func(diskrecord.Record) bool {
			engine, _ := r.openStoredReplica(host.hostFiles)
			defer engine.Close()
			local, err := engine.GetCopy(testDisk)
			if r.requireSuccess(err); !local.GetCoverage(record.Log.Start).HasAllThrough(record.Log.Start) {
				time.Sleep(5 * time.Second)
				return false
			}
			blocks, err = local.ReadBlocks(record.Log.Start, 0, testBlockCount)
			return err == nil
		})
		for index, block := range blocks {
			if !block.IsIntact() || decodeValue(block.Data) != values[index] {
				r.Fatalf("block %d on %s has the stamp %s and the value %d, expected %d", index, host.name, block.Stamp, decodeValue(block.Data), values[index])
			}
		}
	}
}
