package blockstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/disk/objectstore/objectstoretest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaultsKeepBlocksLinearizable")
	seedCount = flag.Uint64("seed-count", 8, "number of seeds of TestRandomFaultsKeepBlocksLinearizable")
)

const simulatedHostCount = 6

// simulatedBlocks span all extents, and include neighbors.
var simulatedBlocks = []int64{0, 1, 127, 128, 300}

type registerOperation struct {
	isWrite bool
	value   uint64
}

var registerModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(registerOperation)
		return operation.isWrite || operation.value == state, operation.value
	},
}

// registerHistory records the operations on each block, with a logical clock.
type registerHistory struct {
	clock      atomic.Int64
	mu         sync.Mutex
	operations map[int64][]porcupine.Operation
}

// performOperation reads or writes a block. A failed write may take effect at any later time.
func (h *registerHistory) performOperation(ctx context.Context, device *Device, index int64, isWrite bool) error {
	call := h.clock.Add(1)
	data, perform := makeBlock(uint64(call)), device.ReadAt
	if isWrite {
		perform = device.WriteAt
	}
	err := perform(ctx, data, index*blockSize)
	value := binary.LittleEndian.Uint64(data)
	if !bytes.Equal(data, makeBlock(value)) {
		value = math.MaxUint64 // A torn block matches no write.
	}
	operation := porcupine.Operation{Input: registerOperation{isWrite, value}, Call: call, Return: h.clock.Add(1)}
	if err != nil {
		operation.Return = math.MaxInt64
	}
	if err == nil || isWrite {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.operations[index] = append(h.operations[index], operation)
	}
	return err
}

// checkBlock omits the failed writes that were never read, which cannot affect the result.
func (h *registerHistory) checkBlock(index int64) bool {
	wasRead := make(map[uint64]bool)
	for _, operation := range h.operations[index] {
		if input := operation.Input.(registerOperation); !input.isWrite {
			wasRead[input.value] = true
		}
	}
	var operations []porcupine.Operation
	for _, operation := range h.operations[index] {
		if operation.Return != math.MaxInt64 || wasRead[operation.Input.(registerOperation).value] {
			operations = append(operations, operation)
		}
	}
	return porcupine.CheckOperations(registerModel, operations)
}

// TestRandomFaultsKeepBlocksLinearizable leaves superseded owners running. Its faults exceed what
// keeps the disk available, but every host returns, so the disk must recover. A seed fixes the
// faults and latencies, not the goroutine schedule.
func TestRandomFaultsKeepBlocksLinearizable(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options := clusterOptions{seed: seed, hostCount: simulatedHostCount, pinsGroups: seed%2 == 0}
			if seed%4 >= 2 {
				options.bucket = objectstoretest.NewBucket()
			}
			runCluster(t, options, simulateFaults)
		})
	}
}

func simulateFaults(t *testing.T, c *testCluster) {
	history := &registerHistory{operations: make(map[int64][]porcupine.Operation)}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	epoch := ids.Epoch(0)
	startOwner := func(host hostNumber) {
		epoch++
		device := c.hosts[host].store.Attach(testDisk, testSizeBytes, epoch)
		for range 3 {
			random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
			clients.Go(func() {
				for device.Err() == nil && workqueue.Sleep(ctx, 1+time.Duration(random.Int64N(1<<random.IntN(31)))) == nil {
					// The history records the outcome.
					_ = history.performOperation(ctx, device, simulatedBlocks[random.IntN(len(simulatedBlocks))], random.IntN(2) == 0)
				}
			})
		}
	}
	drawHost := func() hostNumber { return hostNumber(1 + c.random.IntN(simulatedHostCount)) }
	c.network.SetLatency(100*time.Microsecond, time.Duration(1+c.random.IntN(30))*time.Millisecond)
	startOwner(1)
	if bucket := c.options.bucket; bucket != nil {
		random := rand.New(rand.NewPCG(c.options.seed, 2))
		clients.Go(func() {
			defer bucket.SetFaults(objectstoretest.Faults{})
			for workqueue.Sleep(ctx, time.Duration(random.Int64N(int64(4*time.Second)))) == nil {
				bucket.SetFaults(objectstoretest.DrawFaults(random))
			}
		})
	}

	// One host is rolled back, at a time when the disk has another complete replica.
	rolledBack, snapshot := drawHost(), (*vfs.MemFS)(nil)
	for step := range 40 {
		time.Sleep(time.Duration(c.random.Int64N(1 << (24 + c.random.IntN(9)))))
		if step == 2 {
			snapshot = c.hosts[rolledBack].diskFS.CrashClone(vfs.CrashCloneCfg{})
		}
		if step == 20 && isOtherReplicaComplete(c, rolledBack) {
			c.crashHost(rolledBack)
			c.hosts[rolledBack].diskFS = snapshot
		}
		number := drawHost()
		host := c.hosts[number]
		if host.stop == nil {
			c.startHost(number)
			continue
		}
		switch c.random.IntN(12) {
		case 0, 1:
			c.crashHost(number)
		case 2:
			c.network.Isolate(host.id)
		case 3:
			c.setBlocked(number, hostNumber(1+(int(number)+c.random.IntN(simulatedHostCount-1))%simulatedHostCount), true)
		case 4:
			c.setLeaving(number, true)
		case 5:
			host.isStalled.Store(c.random.IntN(2) == 0)
			host.isFull.Store(!host.isStalled.Load())
		case 6, 7:
			removeFaults(c, false)
		default:
			startOwner(number)
		}
	}

	removeFaults(c, true)
	cancel()
	clients.Wait()
	c.waitUntil("the disk is at full strength", func() bool {
		record := c.readRecord()
		return !record.Lost && len(record.Replicas) == 3 && len(record.ListFullHosts()) == 3 && len(record.FormerHosts) == 0
	})
	device := c.attachDisk(drawHost(), epoch+1)
	for _, index := range simulatedBlocks {
		requireNoError(t, history.performOperation(c.newContext(time.Minute), device, index, false))
		if !history.checkBlock(index) {
			t.Errorf("the %d operations on block %d are not linearizable", len(history.operations[index]), index)
		}
	}
	if c.requireIdenticalReplicas(device); c.options.bucket != nil {
		expected := make([]byte, testSizeBytes)
		requireNoError(t, device.ReadAt(t.Context(), expected, 0))
		if !bytes.Equal(c.readCheckpoint(c.pinCheckpoint("final")), expected) {
			t.Error("the last checkpoint differs from the disk")
		}
	}
	c.waitUntil("only three replicas have files", func() bool {
		replicaCount := 0
		for _, host := range c.hosts {
			replicaCount += len(host.store.GetUsage().Replicas)
		}
		return replicaCount == 3
	})
}

// isOtherReplicaComplete reports whether the disk has two complete replicas on hosts other than
// host, so that one remains after a concurrent removal.
func isOtherReplicaComplete(c *testCluster, host hostNumber) bool {
	record, err := c.getObserver().readRecord(c.t.Context(), testDisk)
	return err == nil && len(subtractHosts(record.ListCompleteHosts(), c.hosts[host].id)) >= 2
}

func removeFaults(c *testCluster, restartsHosts bool) {
	c.network.Heal()
	for index := range hostNumber(simulatedHostCount) {
		host := c.hosts[index+1]
		host.isStalled.Store(false)
		host.isFull.Store(false)
		if host.stop != nil {
			c.setLeaving(index+1, false)
		} else if restartsHosts {
			c.startHost(index + 1)
		}
	}
}
