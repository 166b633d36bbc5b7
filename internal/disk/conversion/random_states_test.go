package conversion_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomStatesConvert")
	seedCount = flag.Uint64("seed-count", 8, "number of seeds of TestRandomStatesConvert")
)

// conversionRun is the state of one seed.
type conversionRun struct {
	*testCluster
	log *accessLog
	// snapshot has earlier replica files of the host at snapshotIndex.
	snapshot      hostFiles
	snapshotIndex int
}

// TestRandomStatesConvert runs the first protocol under faults, and stops all hosts at a random time. It may then destroy or roll
// back one host. The conversion runs under further power losses. Each block must be a linearizable register across it, and the
// disk must return to full strength. A seed fixes the faults and the latencies, not the order of goroutines.
func TestRandomStatesConvert(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runCluster(t, seed, func(c *testCluster) {
				if c.linkRate = 4e6; seed%4 == 3 {
					c.bucket = objectstoretest.NewBucket()
				}
				r := &conversionRun{testCluster: c, log: &accessLog{ServingTimes: map[ids.Epoch]int64{}}}
				r.runFirstProtocol()
				r.checkConversion(seed % 3)
			})
		})
	}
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

// runFirstProtocol ends with a power loss of the storage hosts.
func (r *conversionRun) runFirstProtocol() {
	r.createDisk()
	device := r.attachLoggedDevice(r.hosts[0])
	r.requireSuccess(device.writeBlocks(r.newContext(), 0, testBlockCount-200))
	r.network.SetLatency(100*time.Microsecond, time.Duration(1+r.random.IntN(20))*time.Millisecond)
	ctx, cancel := context.WithCancel(r.Context())
	var clients sync.WaitGroup
	startClients := func() {
		for range 4 {
			device, random := device, rand.New(rand.NewPCG(r.random.Uint64(), 0))
			clients.Go(func() { runClient(ctx, device, random) })
		}
	}
	startClients()
	stepCount := 1 + r.random.IntN(24)
	snapshotStep := r.random.IntN(stepCount)
	for step := range stepCount {
		if step == snapshotStep {
			r.snapshotIndex = r.random.IntN(3)
			r.snapshot = r.hosts[r.snapshotIndex].cloneSyncedFiles()
		}
		switch host, kind := r.drawHost(), r.random.IntN(16); {
		case host.stop == nil:
			r.startHost(host)
		case kind < 4:
			device = r.attachLoggedDevice(host)
			startClients()
		case kind < 5:
			device.Close()
		default:
			r.injectFault(host, kind-5)
		}
		r.sleepRandomly(33)
	}
	if r.random.IntN(2) == 0 {
		r.removeFaults()
		r.startHosts(r.hosts...)
		device = r.attachLoggedDevice(r.drawHost())
		startClients()
		r.provokeRebuild()
	}
	r.crashHosts(r.hosts...)
	cancel()
	clients.Wait()
	r.network.Heal()
}

func (r *conversionRun) injectFault(host *testHost, kind int) {
	switch other := r.drawHost(); kind {
	case 0, 1:
		r.crashHosts(host)
	case 2, 3:
		r.network.Isolate(host.id)
	case 4:
		r.network.SetBlocked(host.id, other.id, host != other)
	case 5:
		host.setLeaving(true)
	case 6:
		host.isStalled.Store(true)
	default:
		r.removeFaults()
	}
}

func (r *conversionRun) removeFaults() {
	r.network.Heal()
	for _, host := range r.hosts {
		if host.isStalled.Store(false); host.stop != nil {
			host.setLeaving(false)
		}
	}
}

// provokeRebuild isolates two replicas, and returns shortly after the record has listed a tail holder or a backed replica, if it does.
func (r *conversionRun) provokeRebuild() {
	time.Sleep(2 * time.Second)
	record := r.readRecord()
	hosts := slices.DeleteFunc(record.ListCompleteHosts(), func(host ids.HostID) bool { return host == record.Owner })
	for _, host := range hosts[:min(2, len(hosts))] {
		r.network.Isolate(host)
	}
	isUnsettled := func(replica diskrecord.Replica) bool {
		return replica.HoldsTail && r.bucket == nil || replica.IsBacked()
	}
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline) && !slices.ContainsFunc(r.readRecord().Replicas, isUnsettled); {
		time.Sleep(20 * time.Millisecond)
	}
	r.sleepRandomly(30)
}

func (h *testHost) setLeaving(isLeaving bool) {
	h.config.Members.UpdateLocal(func(member *membership.Member) { member.Leaving = isLeaving })
	h.config.Liveness.SetLeaving(isLeaving, time.Time{})
}

// runClient overwrites a few blocks often, and the others so rarely that no later write hides the loss of an earlier one.
func runClient(ctx context.Context, device loggedDevice, random *rand.Rand) {
	const extentBlockCount = replicastore.ExtentBlockCount
	for device.Err() == nil && workqueue.SleepWhileActive(ctx, 1+time.Duration(random.Int64N(1<<(16+random.IntN(15))))) {
		index := random.Int64N(testBlockCount)
		if random.IntN(2) == 0 {
			index = extentBlockCount - 2 + index%4
		}
		switch kind, extentStart := random.IntN(100), random.Int64N(2)*extentBlockCount; { // The log has each outcome.
		case kind < 2:
			_ = device.writeBlocks(ctx, extentStart, extentBlockCount)
		case kind < 3:
			_ = device.discardBlocks(ctx, extentStart, extentBlockCount+random.Int64N(4))
		case kind < 10:
			_ = device.discardBlocks(ctx, index, 1)
		case kind < 30:
			_, _ = device.readBlocks(ctx, index, 1)
		default:
			_ = device.writeBlocks(ctx, index, 1)
		}
	}
}

// checkConversion begins with stopped storage hosts. Variant 1 destroys a host, and variant 2 rolls one back.
func (r *conversionRun) checkConversion(variant uint64) {
	r.startHosts(r.controlHosts...)
	record := r.readRecord()
	r.crashHosts(r.controlHosts...)
	if variant == 1 {
		lostHost := record.Replicas[r.random.IntN(len(record.Replicas))].Host
		r.hosts = slices.DeleteFunc(slices.Clone(r.hosts), func(host *testHost) bool { return host.id == lostHost })
		r.members.SetAlive(lostHost, false)
	} else if variant == 2 && len(record.ListCompleteHosts()) >= diskrecord.MinCopyCount {
		r.hosts[r.snapshotIndex].diskFS = r.snapshot.diskFS
	}
	stored := map[*testHost]hostFiles{}
	for _, host := range r.listAllHosts() {
		stored[host] = host.cloneSyncedFiles()
	}
	r.describeFiles(record, stored)

	r.usesLog = true
	lateHost := r.drawHost()
	for range r.random.IntN(4) {
		r.startHosts(slices.DeleteFunc(r.listAllHosts(), func(host *testHost) bool { return host == lateHost })...)
		time.Sleep(time.Duration(r.random.IntN(4)) * time.Second)
		r.sleepRandomly(30)
		r.crashHosts(slices.DeleteFunc(r.listAllHosts(), func(*testHost) bool { return r.random.IntN(3) == 0 })...)
	}
	device, values, err := r.readWholeDisk()
	if err != nil {
		r.explainUnavailability(variant, stored, err)
		return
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

// describeFiles logs the kinds of stored states, which a long run can count.
func (r *conversionRun) describeFiles(record diskrecord.Record, stored map[*testHost]hostFiles) {
	r.Logf("the record is %+v", record)
	for _, host := range r.hosts {
		_, replica := r.openStoredReplica(stored[host])
		if replica == nil {
			continue
		}
		status, err := replica.GetStatus()
		r.requireSuccess(err)
		listed, isListed := record.GetReplica(host.id)
		r.Logf("%s %s: former=%t tail=%t rebuilding=%t resync=%t backed=%t %+v", host.name, host.id, !isListed, listed.HoldsTail, !status.First.IsZero(),
			!status.GapStart.Stamp.IsZero(), status.AbsentExtentCount > 0, status.State)
	}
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

// explainUnavailability fails the test if the stored files together have every acknowledged block. The one exception is a
// destroyed or rolled-back host after which the first protocol cannot serve those files either: nothing in them then shows that
// they are current.
func (r *conversionRun) explainUnavailability(variant uint64, stored map[*testHost]hostFiles, readErr error) {
	record, hasValue := r.readRecord(), make([]bool, testBlockCount)
	for _, host := range r.hosts {
		if _, replica := r.openStoredReplica(stored[host]); replica != nil {
			blocks, _, err := replica.ReadBlocks(0, testBlockCount)
			r.requireSuccess(err)
			for index, block := range blocks {
				// The checkpoint may have the value of an absent block.
				hasValue[index] = hasValue[index] || block.Unavailable || block.IsIntact() && r.log.isLinearizable(index, decodeValue(block.Data))
			}
		}
	}
	r.crashHosts(r.listAllHosts()...)
	for host, files := range stored {
		host.hostFiles = files
	}
	r.usesLog = false
	if _, _, err := r.readWholeDisk(); err == nil || variant == 0 {
		r.Fatalf("a read returns %v, and %v under the first protocol; the record is %+v, the conversion %+v", readErr, err, record, record.Log.Conversion)
	}
	r.Logf("the disk is unavailable under both protocols: variant=%d has_every_block=%t converted=%t", variant, !slices.Contains(hasValue, false), record.Log.IsEnabled)
}
