package multiraft

import (
	"context"
	"errors"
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
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the random fault tests")
	seedCount = flag.Uint64("seed-count", 4, "number of seeds of the random fault tests")
)

// registerHistory records reads and swaps. A swap that is rejected or times out may have been
// applied by an earlier delivery, so it is recorded only if its value was ever observed.
type registerHistory struct {
	mu         sync.Mutex
	clock      atomic.Int64
	operations []porcupine.Operation
	uncertain  []porcupine.Operation
	observed   map[int]bool
}

var registerModel = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(state, input, output any) (bool, any) {
		if swap, isSwap := input.(swapCommand); isSwap {
			return state == swap.Expected, swap.Value
		}
		return state == output, state
	},
}

func (h *registerHistory) runClient(ctx context.Context, c *testCluster, random *rand.Rand) {
	for expected := 0; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(120)) * time.Millisecond) {
		node := c.getNode(random.IntN(len(c.hosts)))
		if node == nil {
			continue
		}
		requestCtx, cancel := context.WithTimeout(ctx, 3*time.Second)
		var value int
		var err error
		call := h.clock.Add(1)
		swap, isSwap := swapCommand{Expected: expected, Value: int(call)}, random.IntN(3) > 0
		if isSwap {
			value, err = register.Propose(requestCtx, node, testVM, swap)
		} else {
			value, err = register.Read(requestCtx, node, testVM)
		}
		cancel()
		h.mu.Lock()
		if isSwap && err == nil {
			h.operations = append(h.operations, porcupine.Operation{Input: swap, Call: call, Return: h.clock.Add(1)})
		} else if isSwap {
			h.uncertain = append(h.uncertain, porcupine.Operation{Input: swap, Call: call, Return: math.MaxInt64})
		}
		if err == nil || IsRejected(err) {
			if expected, h.observed[value] = value, true; !isSwap || err != nil {
				h.operations = append(h.operations, porcupine.Operation{Output: value, Call: call, Return: h.clock.Add(1)})
			}
		}
		h.mu.Unlock()
		if random.IntN(60) == 0 {
			time.Sleep(2 * time.Second)
		}
	}
}

func (h *registerHistory) isLinearizable() bool {
	operations := h.operations
	for _, operation := range h.uncertain {
		if h.observed[operation.Input.(swapCommand).Value] {
			operations = append(operations, operation)
		}
	}
	return porcupine.CheckOperations(registerModel, operations)
}

// Goroutine scheduling and election jitter are not seeded, so a seed fixes only the faults.
func TestRandomFaultsPreserveLinearizability(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 6, seed, func(c *testCluster) { runRandomFaults(c, seed, false) })
		})
	}
}

// Host 1 also restarts from old disk images, in fleets of three and of six hosts.
func TestRandomRollbacksPreserveLinearizability(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3+3*int(seed%2), seed, func(c *testCluster) { runRandomFaults(c, seed, true) })
		})
	}
}

func runRandomFaults(c *testCluster, seed uint64, hasRollbacks bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	c.network.SetLatency(100*time.Microsecond, time.Duration(1+random.IntN(20))*time.Millisecond)
	for index := range c.hosts {
		c.setFaultInjector(index, func(operation errorfs.Op) error {
			if isSync(operation) {
				time.Sleep(time.Duration(1+index*index) * time.Millisecond)
			}
			return nil
		})
	}
	c.createRegister(0, 1, 2)
	history := &registerHistory{observed: map[int]bool{}}
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for client := range uint64(3) {
		clients.Go(func() { history.runClient(ctx, c, rand.New(rand.NewPCG(seed, client+1))) })
	}
	minVoterCount, backup := 1, c.copyDisk(1)
	if hasRollbacks {
		minVoterCount = 3
		time.Sleep(3 * time.Second)
	}
	for range 40 {
		if hasRollbacks && random.IntN(6) == 0 {
			c.crashHost(1)
			c.hosts[1].fs = backup.CrashClone(vfs.CrashCloneCfg{})
		} else if hasRollbacks && random.IntN(2) == 0 {
			backup = c.copyDisk(1)
		}
		injectRandomFault(ctx, c, random, &clients, minVoterCount)
		time.Sleep(time.Duration(random.ExpFloat64() * float64(700*time.Millisecond)))
	}
	c.network.Heal()
	for index, h := range c.hosts {
		if h.node == nil {
			c.startHost(index)
		}
		h.monitor.SetLeaving(false, time.Time{})
	}
	time.Sleep(15 * time.Second)
	cancel()
	clients.Wait()
	voters := random.Perm(len(c.hosts))
	c.setMembers(0, voters[:3]...)
	call := history.clock.Add(1)
	value, err := register.Read(c.newContext(requestTimeout), c.getNode(0), testVM)
	c.requireSuccess(err)
	history.observed[value] = true
	history.operations = append(history.operations, porcupine.Operation{Output: value, Call: call, Return: history.clock.Add(1)})
	if len(history.observed) < 20 || !history.isLinearizable() {
		c.t.Fatalf("history with %d values is too short or not linearizable", len(history.observed))
	}
	c.waitUntilSettled(value, voters[:3]...)
	c.requireQuiescence()
	for index := range c.hosts {
		c.requireSuccess(c.getNode(index).Err())
	}
	for _, index := range voters[3:] {
		c.waitUntil(auditInterval, "removed replicas are deleted", func() bool { return !c.hasReplica(index) })
	}
}

func injectRandomFault(ctx context.Context, c *testCluster, random *rand.Rand, clients *sync.WaitGroup, minVoterCount int) {
	index, otherIndex := random.IntN(len(c.hosts)), random.IntN(len(c.hosts))
	h := c.hosts[index]
	switch action := random.IntN(20); {
	case action < 5:
		hosts := c.getIDs(random.Perm(len(c.hosts))[:min(minVoterCount+random.IntN(5), len(c.hosts))]...)
		if node := h.node; node != nil {
			clients.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
				defer cancel()
				if err := node.SetMembers(ctx, testGroup, hosts); errors.Is(err, ErrInvalidRequest) || errors.Is(err, ErrGroupNotFound) {
					c.t.Error(err)
				}
			})
			time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
		}
		if action < 2 {
			c.crashHost(otherIndex)
		}
	case action < 7:
		c.crashHost(index)
	case action < 9:
		c.network.Isolate(h.id)
	case action < 11:
		c.network.SetBlocked(h.id, c.hosts[otherIndex].id, true)
	case action < 12:
		h.monitor.SetLeaving(random.IntN(3) > 0, time.Time{})
	case action < 13:
		for index := range c.hosts {
			c.crashHost(index)
		}
		fallthrough
	default:
		c.network.Heal()
		for index := range c.hosts {
			if c.getNode(index) == nil {
				c.startHost(index)
			}
		}
	}
}

// Each disk image is taken before one write or sync, with a random part of the unsynced data.
func TestCrashAtEveryStorageOperationKeepsAcknowledgedCommands(t *testing.T) {
	t.Parallel()
	runCluster(t, 1, 1, func(c *testCluster) {
		type image struct {
			fs           *vfs.MemFS
			acknowledged int
		}
		var mu sync.Mutex
		var images []image
		acknowledged, random, disk := 0, rand.New(rand.NewPCG(1, 1)), c.hosts[0].fs
		c.createRegister(0)
		c.setFaultInjector(0, func(errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			images = append(images, image{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), acknowledged})
			return nil
		})
		for value := range 20 {
			c.incrementRegister(0, value)
			mu.Lock()
			acknowledged++
			mu.Unlock()
		}
		c.setFaultInjector(0, nil)
		c.crashHost(0)
		if len(images) < 40 {
			c.t.Fatalf("captured %d images, expected at least 40", len(images))
		}
		for _, captured := range images {
			c.hosts[0].fs = captured.fs
			c.startHost(0)
			value, err := register.Read(c.newContext(requestTimeout), c.getNode(0), testVM)
			if err != nil || value < captured.acknowledged || value > captured.acknowledged+1 {
				c.t.Fatalf("read returned %d, %v after %d acknowledged commands", value, err, captured.acknowledged)
			}
			c.crashHost(0)
		}
	})
}
