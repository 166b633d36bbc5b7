package diskservice

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/network/transport"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 12, "number of seeds of TestRandomFaults")
)

const faultStepCount = 40

// contendedBlocks are read and overwritten all the time. The blocks from firstAppendedBlock on are written once, so that no
// later write hides the loss of an earlier one.
var contendedBlocks = []int64{0, 1, 127, 128}

const firstAppendedBlock = 129

// faultRun is the state of one seed.
type faultRun struct {
	*testCluster
	ctx           context.Context
	history       blockHistory
	clients       sync.WaitGroup
	appendedCount atomic.Int64
	epoch         ids.Epoch
	// device is the latest one.
	device *diskclient.Device
	// destructionBudget more hosts may crash for good.
	destructionBudget int
	// destructiveFaultCount counts those crashes and the rollback.
	destructiveFaultCount int
	endedHosts            []*testHost
}

// TestRandomFaults leaves superseded writers running. Each block must be a linearizable register. At the end the disk must be
// readable and at full strength, unless explainUnavailability accepts its loss. A seed fixes the faults and the latencies, not
// the order of goroutines.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			// Nothing replaces voters here, and a group of five does not survive the loss of two beside a restart.
			destructionBudget := int(seed / 2 % 3)
			runCluster(t, clusterOptions{seed: seed, hostCount: 7, hasStorageVoters: seed%2 == 1 && destructionBudget < 2}, func(c *testCluster) {
				r := &faultRun{testCluster: c, destructionBudget: destructionBudget}
				r.injectFaults(seed/6%2 == 0)
				r.checkDisk()
			})
		})
	}
}

func (r *faultRun) injectFaults(hasRollback bool) {
	ctx, cancel := context.WithCancel(r.Context())
	defer r.clients.Wait()
	defer cancel()
	r.ctx = ctx
	r.network.SetLatency(100*time.Microsecond, time.Duration(1+r.random.IntN(30))*time.Millisecond)
	r.startWriter(r.hosts[0], diskrecord.Handoff{})
	var snapshot *vfs.MemFS
	rolledBack, snapshotStep := r.hosts[r.random.IntN(4)], r.random.IntN(faultStepCount-10)
	rollbackStep := snapshotStep + 1 + r.random.IntN(9)
	for step := range faultStepCount {
		// Short delays aim a fault at the takeover or the change of members that the previous one has caused.
		time.Sleep(time.Duration(r.random.Int64N(1 << (22 + r.random.IntN(11)))))
		if step == snapshotStep {
			snapshot = rolledBack.diskFS.CrashClone(vfs.CrashCloneCfg{})
		}
		if step == rollbackStep && hasRollback {
			r.Log(time.Now(), "rollback", rolledBack.name)
			r.crashHost(rolledBack)
			rolledBack.diskFS = snapshot
			r.destructiveFaultCount++
		}
		if host := r.hosts[r.random.IntN(len(r.hosts))]; host.stop != nil {
			r.injectFault(host)
		} else {
			r.restartHost(host)
		}
	}
	r.removeFaults()
	for _, host := range r.hosts {
		r.restartHost(host)
	}
}

func (r *faultRun) injectFault(host *testHost) {
	other, endTime := r.hosts[r.random.IntN(len(r.hosts))], time.Duration(r.random.Int64N(int64(3*time.Second)))
	faults := []struct {
		name   string
		weight int
		inject func()
	}{
		{"crash", 3, func() { r.crashHost(host) }},
		{"restart", 2, func() { r.crashHost(host); r.restartHost(host) }},
		{"power loss", 1, r.restartAllHosts},
		{"destruction", 2, func() { r.destroyHost(host) }},
		{"isolation", 2, func() { r.network.Isolate(host.id) }},
		{"one-way partition", 2, func() { r.network.SetBlocked(host.id, other.id, host != other) }},
		{"pause", 2, func() {
			r.network.Isolate(host.id)
			host.isStalled.Store(true)
			hostID := host.id
			time.AfterFunc(endTime, func() { r.network.EndIsolation(hostID); host.isStalled.Store(false) })
		}},
		{"notice", 2, func() { host.setNotice(time.Now().Add(2 * time.Minute)) }},
		{"slow storage", 2, func() { host.syncDelay.Store(int64(endTime / 4)) }},
		{"full volume", 1, func() { host.isFull.Store(true) }},
		{"repair", 5, r.removeFaults},
		{"takeover", 5, func() { r.startWriter(host, diskrecord.Handoff{}) }},
		{"handoff", 2, func() { r.startWriter(host, r.device.Stop()) }},
		{"close", 1, r.device.Close},
	}
	var indexes []int
	for index, fault := range faults {
		indexes = append(indexes, slices.Repeat([]int{index}, fault.weight)...)
	}
	fault := faults[indexes[r.random.IntN(len(indexes))]]
	r.Log(time.Now(), fault.name, host.name, host.id)
	fault.inject()
}

func (r *faultRun) restartHost(host *testHost) {
	if host.stop == nil && !slices.Contains(r.endedHosts, host) {
		r.Log(time.Now(), "start", host.name)
		r.startHost(host)
	}
}

func (r *faultRun) restartAllHosts() {
	for _, host := range r.hosts {
		r.crashHost(host)
	}
	for _, host := range r.hosts {
		r.restartHost(host)
	}
}

// destroyHost ends a host for good.
func (r *faultRun) destroyHost(host *testHost) {
	if r.destructionBudget > 0 {
		r.destructionBudget--
		r.destructiveFaultCount++
		r.endedHosts = append(r.endedHosts, host)
		r.crashHost(host)
		r.members.SetAlive(host.id, false)
	}
}

func (r *faultRun) removeFaults() {
	r.network.Heal()
	for _, host := range r.hosts {
		if host.repairStorage(); host.stop != nil {
			host.setNotice(time.Time{})
		}
	}
}

func (r *faultRun) startWriter(host *testHost, handoff diskrecord.Handoff) {
	r.epoch++
	device := host.service.AttachAfterHandoff(testDisk, testSizeBytes, r.epoch, handoff)
	r.device = device
	for range 4 {
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		r.clients.Go(func() {
			for device.Err() == nil && workqueue.SleepWhileActive(r.ctx, 1+time.Duration(random.Int64N(1<<(12+random.IntN(19))))) {
				_ = r.accessBlock(device, random) // The history has the outcome.
			}
		})
	}
}

func (r *faultRun) accessBlock(device *diskclient.Device, random *rand.Rand) error {
	index := contendedBlocks[random.IntN(len(contendedBlocks))]
	switch kind := random.IntN(10); {
	case kind < 3:
		return r.history.readBlocks(r.ctx, device, index, 1)
	case kind < 4:
		return r.history.readBlocks(r.ctx, device, min(firstAppendedBlock+random.Int64N(r.appendedCount.Load()+1), testBlockCount-1), 1)
	case kind < 5:
		return r.history.discardBlock(r.ctx, device, index)
	case kind < 8:
		if appended := firstAppendedBlock + r.appendedCount.Add(1); appended < testBlockCount {
			index = appended
		}
	}
	return r.history.writeBlock(r.ctx, device, index)
}

func (r *faultRun) checkDisk() {
	running := slices.DeleteFunc(slices.Clone(r.hosts), func(host *testHost) bool { return host.stop == nil })
	var err error
	// The first attempts may find a report of a loss that the restarted hosts have ended.
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Second) {
		r.epoch++
		r.device = running[r.random.IntN(len(running))].service.Client.Attach(testDisk, testSizeBytes, r.epoch)
		if err = r.history.readBlocks(r.newContext(), r.device, 0, testBlockCount); err == nil {
			break
		}
	}
	for index := range int64(testBlockCount) {
		if !r.history.isLinearizable(index) {
			r.Fatalf("the operations on block %d are not linearizable: %+v", index, r.history.operations[index])
		}
	}
	if err != nil {
		r.Logf("the disk is unavailable after %d destructive faults: %s", r.destructiveFaultCount, r.explainUnavailability(running, err))
		return
	}
	r.requireSuccess(r.history.writeBlock(r.newContext(), r.device, 0))
	r.waitUntilRecord("the disk is at full strength", func(record diskrecord.Record) bool {
		fileCount := 0
		for _, host := range running {
			fileCount += len(host.service.GetUsage().Replicas)
		}
		return !record.Lost && hasThreeMembers(record) && len(record.ListCompleteHosts()) == 3 && len(record.Replicas) == 3 && fileCount == 3
	})
	// Each replica alone must have the whole disk.
	r.device.Close()
	r.waitUntilRecord("the log is closed", isClosed)
	r.waitUntilRecord("each replica proves every block", func(record diskrecord.Record) bool {
		for _, host := range record.ListHosts() {
			for index, values := range r.readStoredValues(host, record.Log.Start, nil) {
				if len(values) == 0 {
					return false
				} else if !r.history.isLinearizable(int64(index), values...) {
					r.Fatalf("block %d on host %s has the value %v after %+v", index, host, values, r.history.operations[index])
				}
			}
		}
		return true
	})
}

// explainUnavailability fails the test if the running hosts together have every acknowledged block. The one exception is a
// log of which a single, restarted member is left: nothing tells that state from a rollback of that member.
func (r *faultRun) explainUnavailability(running []*testHost, err error) string {
	record, hasValue, survivorCount := r.readRecord(), make([]bool, testBlockCount), 0
	for _, host := range running {
		status, statusErr := retryLostConnection(func() (diskprotocol.Status, error) {
			return diskprotocol.StatusMethod.Call(r.newContext(), r.controlHosts[0].config.Transport, host.id, diskprotocol.StatusRequest{Disk: testDisk})
		})
		if statusErr != nil {
			r.requireErrorClass(statusErr, replicastore.ErrNotFound)
			continue
		}
		r.Logf("%s has %+v", host.name, status)
		if member, isMember := record.Log.GetMember(host.id); isMember && member.Incarnation == status.Incarnation {
			survivorCount += diskrecord.MinCopyCount
		} else if isMember {
			survivorCount++
		}
		for index, values := range r.readStoredValues(host.id, diskrecord.Stamp{}, status.Pending) {
			hasValue[index] = hasValue[index] || slices.ContainsFunc(values, func(value uint64) bool { return r.history.isLinearizable(int64(index), value) })
		}
	}
	switch missingIndex := slices.Index(hasValue, false); {
	case missingIndex >= 0 && r.destructiveFaultCount > 1:
		return fmt.Sprintf("no host has block %d", missingIndex)
	case missingIndex >= 0:
		r.Errorf("block %d is lost after %d destructive faults; the record is %+v", missingIndex, r.destructiveFaultCount, record)
	case record.Log.IsOpen() && survivorCount < diskrecord.MinCopyCount && r.destructiveFaultCount >= len(record.Log.Members)-1:
		return fmt.Sprintf("%d of %d members are left, after a restart", survivorCount, len(record.Log.Members))
	default:
		r.Errorf("the running hosts have every acknowledged block, but a read returns %v; the record is %+v", err, record)
	}
	return "a failure"
}

// readStoredValues returns, for each block, the value that host proves as of committed and the values in the pending entries.
func (r *faultRun) readStoredValues(host ids.HostID, committed diskrecord.Stamp, pending []diskrecord.Stamp) (values [testBlockCount][]uint64) {
	peers := r.controlHosts[0].config.Transport
	request := replicastore.EncodeMessage(diskprotocol.ReadRequest{Disk: testDisk, Committed: committed, Count: testBlockCount}, nil)
	response, err := retryLostConnection(func() ([]byte, error) { return diskprotocol.ReadMethod.Call(r.newContext(), peers, host, request) })
	r.requireSuccess(err)
	_, blocks, err := replicastore.DecodeMessage[diskprotocol.ReadResponse](response)
	r.requireSuccess(err)
	for _, stamp := range pending {
		response, err := diskprotocol.EntryMethod.Call(r.newContext(), peers, host, replicastore.EncodeMessage(diskprotocol.EntryRequest{Disk: testDisk, Stamp: stamp}, nil))
		r.requireSuccess(err)
		entry, written, err := replicastore.DecodeMessage[diskprotocol.Entry](response)
		r.requireSuccess(err)
		blocks = append(blocks, written...)
		for _, discard := range entry.Discards {
			blocks = append(blocks, replicastore.Block{Index: discard.First})
		}
	}
	for _, block := range blocks {
		if block.IsIntact() {
			values[block.Index] = append(values[block.Index], decodeValue(block.Data))
		}
	}
	return values
}

// retryLostConnection repeats a call that has used the connection to an earlier process of its host.
func retryLostConnection[Response any](call func() (Response, error)) (Response, error) {
	if response, err := call(); !errors.Is(err, transport.ErrConnectionLost) {
		return response, err
	}
	return call()
}
