package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/format/version"
	"evac/internal/format/wire"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

const (
	testDirectory  = "/data"
	testVM         = ids.VMID(7)
	requestTimeout = 20 * time.Second
)

var (
	testGroup   = testVM.GetGroup(ids.KindVM)
	errMismatch = wire.NewError("multiraft.test-mismatch", "value differs from the expected value")
)

type swapCommand struct{ Expected, Value int }

// register is a compare-and-swap register. Values are never reused, so repeating a swap is harmless.
var register = RecordType[int, swapCommand]{Kind: ids.KindVM, Apply: func(value *int, command swapCommand) error {
	if *value != command.Expected {
		return errMismatch
	}
	*value = command.Value
	return nil
}}

type testHost struct {
	id      ids.HostID
	fs      *vfs.MemFS
	node    *Node // nil while the host is down.
	monitor *liveness.Monitor
	// machine and versions, unless nil, replace the defaults at the next start.
	machine  Machine
	versions *version.Tracker
	// injectFault runs before each file operation.
	injectFault func(errorfs.Op) error
	// keptWords outlive killProcess, but not crashHost.
	keptWords []uint64
}

type testCluster struct {
	t       *testing.T
	network *simnet.Network
	mu      sync.Mutex // Guards testHost.node, testHost.id and testHost.injectFault.
	hosts   []*testHost
}

func runCluster(t *testing.T, hostCount int, seed uint64, body func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: simnet.New(seed)}
		defer c.network.Close()
		for range hostCount {
			c.hosts = append(c.hosts, &testHost{fs: vfs.NewCrashableMem()})
		}
		defer func() {
			for index := range c.hosts {
				c.crashHost(index)
			}
		}()
		for index := range c.hosts {
			c.startHost(index)
		}
		body(c)
	})
}

func (c *testCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("%v\n%s", err, c.describeGroup())
	}
}

func (c *testCluster) startHost(index int) {
	h := c.hosts[index]
	id, err := LoadHostID(h.fs, testDirectory)
	c.requireSuccess(err)
	peerTransport, err := c.network.NewTransport(id, func(config *transport.Config) { config.Versions = h.versions })
	c.requireSuccess(err)
	h.monitor = liveness.New(peerTransport, ids.New[ids.Incarnation]())
	fs := errorfs.Wrap(h.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		c.mu.Lock()
		injectFault, isRunning := h.injectFault, h.node != nil
		c.mu.Unlock()
		// Pebble holds a mutex during other operations, so a delay there would stop virtual time.
		if injectFault == nil || !isRunning || !strings.HasSuffix(operation.Path, ".log") {
			return nil
		}
		return injectFault(operation)
	}))
	machine := cmp.Or(h.machine, register.GetMachine())
	if h.keptWords == nil {
		h.keptWords = make([]uint64, KeptWordCount)
	}
	node, err := Open(Config{
		FS: fs, Directory: testDirectory, Transport: peerTransport, Liveness: h.monitor, KeptWords: h.keptWords,
		Machines: map[ids.GroupKind]Machine{ids.KindVM: machine, ids.KindDisk: machine, ids.KindCatalog: tableMachine{}},
		Locate:   func(context.Context, ids.GroupID) []ids.HostID { return c.listHostIDs() }, ListAgents: c.listHostIDs,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("host", index),
	})
	c.requireSuccess(err)
	c.mu.Lock()
	defer c.mu.Unlock()
	h.id, h.node = id, node
}

func (c *testCluster) listHostIDs() (hosts []ids.HostID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, h := range c.hosts {
		hosts = append(hosts, h.id)
	}
	return hosts
}

// crashHost stops the host and discards its unsynced data.
func (c *testCluster) crashHost(index int) {
	h := c.hosts[index]
	c.mu.Lock()
	node := h.node
	h.node, h.keptWords = nil, nil
	c.mu.Unlock()
	if node == nil {
		return
	}
	c.network.Crash(h.id)
	h.fs = c.copyDisk(index)
	if count := node.GetStats().DisabledCount; count != 0 {
		c.t.Errorf("host %d disabled %d replicas", index, count)
	}
	if err := node.Close(); err != nil && node.Err() == nil {
		c.t.Errorf("close host %d: %v", index, err)
	}
	h.monitor.Close()
}

func (c *testCluster) copyDisk(index int) *vfs.MemFS {
	return c.hosts[index].fs.CrashClone(vfs.CrashCloneCfg{})
}

func (c *testCluster) setFaultInjector(index int, injectFault func(errorfs.Op) error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hosts[index].injectFault = injectFault
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

func (c *testCluster) getNode(index int) *Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.hosts[index].node
}

func (c *testCluster) getIDs(indexes ...int) []ids.HostID {
	var hosts []ids.HostID
	for _, index := range indexes {
		hosts = append(hosts, c.hosts[index].id)
	}
	return hosts
}

func (c *testCluster) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) createRegister(indexes ...int) {
	c.t.Helper()
	c.requireSuccess(register.Create(c.newContext(requestTimeout), c.getNode(indexes[0]), testVM, c.getIDs(indexes...), 0))
}

// incrementRegister requires the register to hold expected, and increments it.
func (c *testCluster) incrementRegister(index, expected int) {
	c.t.Helper()
	value, err := register.Propose(c.newContext(requestTimeout), c.getNode(index), testVM, swapCommand{expected, expected + 1})
	if value != expected+1 {
		c.t.Fatalf("swap of %d through host %d returned %d, %v\n%s", expected, index, value, err, c.describeGroup())
	}
}

func (c *testCluster) requireUnavailable(index int) {
	c.t.Helper()
	if value, err := register.Read(c.newContext(10*time.Second), c.getNode(index), testVM); err == nil {
		c.t.Fatalf("read through host %d returned %d, expected an error\n%s", index, value, c.describeGroup())
	}
}

func (c *testCluster) setMembers(callerIndex int, indexes ...int) {
	c.t.Helper()
	c.requireSuccess(c.getNode(callerIndex).SetMembers(c.newContext(requestTimeout), testGroup, c.getIDs(indexes...)))
}

func (c *testCluster) getInfo(index int) GroupInfo {
	info, _ := c.getNode(index).GetLocalInfo(testGroup)
	return info
}

func (c *testCluster) hasReplica(index int) bool { return c.getInfo(index).ConfigIndex != 0 }

func (c *testCluster) findLeader(indexes ...int) int {
	if position := slices.IndexFunc(indexes, func(index int) bool { return c.getInfo(index).IsLeader }); position >= 0 {
		return indexes[position]
	}
	return -1
}

func (c *testCluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("not true after %v: %s\n%s", timeout, description, c.describeGroup())
		}
	}
}

func (c *testCluster) waitUntilSettled(expected int, indexes ...int) {
	c.t.Helper()
	c.waitUntil(requestTimeout, fmt.Sprintf("hosts %v are settled with value %d", indexes, expected), func() bool {
		return !slices.ContainsFunc(indexes, func(index int) bool {
			value, info, _ := register.GetLocal(c.getNode(index), testVM)
			return !info.Settled || value != expected
		})
	})
}

func (c *testCluster) countMessages() (count int64) {
	for index := range c.hosts {
		if node := c.getNode(index); node != nil {
			count += node.GetStats().MessagesSent
		}
	}
	return count
}

func (c *testCluster) requireQuiescence() {
	c.t.Helper()
	time.Sleep(8 * time.Second)
	before := c.countMessages()
	time.Sleep(5 * time.Second)
	if count := c.countMessages() - before; count != 0 {
		c.t.Fatalf("idle groups sent %d messages\n%s", count, c.describeGroup())
	}
}

func (c *testCluster) describeGroup() (description string) {
	for index, h := range c.hosts {
		node := c.getNode(index)
		if node == nil {
			continue
		}
		details, _ := callOnLoop(context.Background(), node, func(respond func(string)) {
			if r := node.replicas[testGroup]; r != nil {
				respond(fmt.Sprintf("%+v last=%v leader=%d verified=%t verification=%+v leadership=%+v",
					r.storage.replicaRecord, r.storage.getLastPosition(), r.leaderID, r.verified, r.verification, r.leadership))
			} else {
				respond(fmt.Sprintf("tombstone %+v", node.tombstones[testGroup]))
			}
		})
		description += fmt.Sprintf("host %d (%s): %s %v\n", index, h.id, details, node.Err())
	}
	return description
}
