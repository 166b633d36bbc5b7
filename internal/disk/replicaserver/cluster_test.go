package replicaserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport/simnet"
)

const (
	testDisk         ids.VMID = 0xd15c
	blockSize                 = replicastore.BlockSize
	extentBlockCount          = replicastore.ExtentBlockCount
	testBlockCount            = 64 * extentBlockCount
	testSizeBytes             = testBlockCount * blockSize
	testDirectory             = "/disks"
)

// testCluster has servers without a leader or a writer. The test plays both from a host that stores no replica.
type testCluster struct {
	*testing.T
	network *simnet.Network
	members *membership.Static
	bucket  *objectstoretest.Bucket
	// hasObjectStore makes bucket known to the hosts.
	hasObjectStore atomic.Bool
	linkRate       int64
	// scrubInterval applies from the next start of a host.
	scrubInterval time.Duration
	control       *testHost
	hosts         []*testHost

	record diskrecord.Record
	// committed is the commit point of the test's writer, and values has the stamp that last wrote each block.
	committed diskrecord.Stamp
	values    map[int64]diskrecord.Stamp
}

type testHost struct {
	id              ids.HostID
	groupFS, diskFS *vfs.MemFS
	// syncDelay is in nanoseconds, and applies to the syncs of diskFS.
	syncDelay atomic.Int64
	node      diskpeers.Node
	store     *objectstore.Store
	// server is nil while the host is down.
	server *Server
	stop   func()
}

// runCluster creates testDisk on the first three of six hosts, and opens its log. linkRate is in bytes per second, or zero.
func runCluster(t *testing.T, linkRate int64, test func(*testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			T: t, network: simnet.New(1), members: membership.NewStatic(), bucket: objectstoretest.NewBucket(), linkRate: linkRate,
			values: map[int64]diskrecord.Stamp{},
		}
		defer c.network.Close()
		for range 7 {
			host := &testHost{groupFS: vfs.NewCrashableMem(), diskFS: vfs.NewCrashableMem()}
			c.startHost(host)
			defer c.crashHost(host)
			c.hosts = append(c.hosts, host)
		}
		c.control, c.hosts = c.hosts[6], c.hosts[:6]
		for _, host := range c.hosts[:3] {
			c.requireSuccess(c.prepareReplica(host, diskprotocol.PrepareRequest{Disk: testDisk, SizeBytes: testSizeBytes}))
		}
		c.record = diskrecord.NewLogRecord(testSizeBytes, listIDs(c.hosts[:3]))
		c.requireSuccess(diskrecord.Type.Create(t.Context(), c.control.node.Groups, testDisk, []ids.HostID{c.control.id}, c.record))
		c.propose(diskrecord.AttachWriter(c.control.id, 1, 1, 0, diskrecord.Handoff{}))
		c.propose(diskrecord.OpenLog(c.record.GetVersion(), diskrecord.Stamp{}, c.listMembers(c.hosts[:3])))
		test(c)
	})
}

func listIDs(hosts []*testHost) (hostIDs []ids.HostID) {
	for _, host := range hosts {
		hostIDs = append(hostIDs, host.id)
	}
	return hostIDs
}

func (c *testCluster) requireSuccess(err error) {
	c.Helper()
	c.requireErrorClass(err, nil)
}

func (c *testCluster) requireErrorClass(err, expected error) {
	c.Helper()
	if !errors.Is(err, expected) {
		c.Fatalf("error is %v, expected %v", err, expected)
	}
}

// waitUntil returns the simulated time that it has waited.
func (c *testCluster) waitUntil(description string, condition func() bool) time.Duration {
	c.Helper()
	startTime := time.Now()
	for ; !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Since(startTime) > 3*time.Minute {
			c.Fatalf("timeout while waiting until %s", description)
		}
	}
	return time.Since(startTime)
}

func (c *testCluster) startHost(host *testHost) {
	var err error
	host.id, err = multiraft.LoadHostID(host.groupFS, "/groups")
	c.requireSuccess(err)
	logger, scheduler := slog.New(slog.DiscardHandler), linksched.New(c.linkRate)
	if os.Getenv("EVAC_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(c.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("local", host.id)
	}
	peers, err := c.network.NewPacedTransport(host.id, scheduler)
	c.requireSuccess(err)
	monitor := liveness.New(peers, ids.New[ids.Incarnation]())
	groups, err := multiraft.Open(multiraft.Config{
		FS: host.groupFS, Directory: "/groups", Transport: peers, Liveness: monitor, Logger: logger,
		Machines: map[ids.GroupKind]multiraft.Machine{ids.KindDisk: diskrecord.Type.GetMachine()},
		Locate:   func(context.Context, ids.GroupID) []ids.HostID { return []ids.HostID{c.control.id} },
	})
	c.requireSuccess(err)
	directory := c.members.Join(membership.Member{ID: host.id, Name: fmt.Sprint("host-", host.id)})
	host.node = diskpeers.Node{Transport: peers, Groups: groups, Logger: logger, Hosts: hoststate.View{Members: directory, Liveness: monitor}}
	store := c.bucket.OpenStore(scheduler)
	files := errorfs.Wrap(host.diskFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if delay := host.syncDelay.Load(); delay > 0 && operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(delay))
		}
		return nil
	}))
	server, err := Open(Config{
		Node: host.node, FS: files, Directory: testDirectory, CapacityBytes: 3 * testSizeBytes, ReserveFraction: 0.25, ScrubInterval: c.scrubInterval,
		GetObjectStore: func() *objectstore.Store {
			if !c.hasObjectStore.Load() {
				return nil
			}
			return store
		},
	})
	c.requireSuccess(err)
	host.server, host.store, host.stop = server, store, func() {
		server.Close()
		c.requireSuccess(groups.Close())
		monitor.Close()
		peers.Close()
		scheduler.Close()
	}
}

// crashHost stops a running host, and drops its unsynced data.
func (c *testCluster) crashHost(host *testHost) {
	if host.server != nil {
		c.network.Crash(host.id)
		host.groupFS, host.diskFS = host.groupFS.CrashClone(vfs.CrashCloneCfg{}), host.diskFS.CrashClone(vfs.CrashCloneCfg{})
		host.stop()
		host.server = nil
	}
}

func (h *testHost) setNotice(duration time.Duration) {
	h.node.Hosts.Members.UpdateLocal(func(member *membership.Member) { member.Leaving = true })
	h.node.Hosts.Liveness.SetLeaving(true, time.Now().Add(duration))
}

// propose commits command, and passes the record to the running hosts.
func (c *testCluster) propose(command diskrecord.Command) {
	c.Helper()
	record, err := c.control.node.ProposeCommand(c.Context(), testDisk, command)
	c.requireSuccess(err)
	c.publishRecord(record)
}

func (c *testCluster) publishRecord(record diskrecord.Record) {
	c.record = record
	for _, host := range c.hosts {
		if host.server != nil {
			host.server.ObserveRecord(testDisk, c.record)
		}
	}
}

func (c *testCluster) prepareReplica(host *testHost, request diskprotocol.PrepareRequest) error {
	request.GroupHosts = []ids.HostID{c.control.id}
	_, err := diskprotocol.PrepareMethod.Call(c.Context(), c.control.node.Transport, host.id, request)
	return err
}

func (c *testCluster) addReplicas(hosts ...*testHost) {
	c.Helper()
	for _, host := range hosts {
		c.requireSuccess(c.prepareReplica(host, diskprotocol.PrepareRequest{Disk: testDisk, SizeBytes: testSizeBytes, Version: c.record.GetVersion()}))
	}
	c.propose(diskrecord.AddReplicas(c.record.GetVersion(), listIDs(hosts)...))
}

// getStatus repeats the call, because the connection to a restarted host fails once.
func (c *testCluster) getStatus(host *testHost) (status diskprotocol.Status) {
	c.Helper()
	c.waitUntil("the replica answers", func() bool {
		var err error
		status, err = diskpeers.CallHost(c.Context(), c.control.node, diskprotocol.StatusMethod, host.id, diskprotocol.StatusRequest{Disk: testDisk})
		return err == nil
	})
	return status
}

func (c *testCluster) listMembers(hosts []*testHost) (members []diskrecord.Member) {
	for _, host := range hosts {
		members = append(members, diskrecord.Member{Host: host.id, Incarnation: c.getStatus(host).Incarnation})
	}
	return members
}

func (c *testCluster) setMembers(hosts ...*testHost) {
	c.Helper()
	c.propose(diskrecord.SetLog(c.record.GetVersion(), c.committed, c.listMembers(hosts)))
}

// closeLog gives every replica the final commit point.
func (c *testCluster) closeLog() { c.propose(diskrecord.CloseLog(c.record.GetVersion(), c.committed)) }

func makeBlockData(index int64, stamp diskrecord.Stamp) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte("test block value"), uint64(index)), stamp.Sequence), blockSize/32)
}

func (c *testCluster) sendAppend(host ids.HostID, part diskprotocol.Append) diskprotocol.AppendResult {
	c.Helper()
	encoded, err := diskprotocol.AppendMethod.Call(c.Context(), c.control.node.Transport, host, diskprotocol.EncodeAppend(part).Bytes)
	c.requireSuccess(err)
	response, err := wire.Decode[diskprotocol.AppendResponse](encoded)
	c.requireSuccess(err)
	return response.Results[0]
}

// writeBlocks commits entries for the blocks from first up to end. The members do not learn the commit of the last one.
func (c *testCluster) writeBlocks(first, end int64) {
	c.Helper()
	for ; first < end; first += diskprotocol.MaxEntryBlockCount {
		entry := diskprotocol.Entry{Stamp: c.record.Log.Writer.GetStampAfter(c.committed), Previous: c.committed}
		for index := first; index < min(end, first+diskprotocol.MaxEntryBlockCount); index++ {
			entry.Blocks, c.values[index] = append(entry.Blocks, replicastore.Block{Index: index, Stamp: entry.Stamp, Data: makeBlockData(index, entry.Stamp)}), entry.Stamp
		}
		for _, member := range c.record.Log.Members {
			c.requireSuccess(c.sendAppend(member.Host, diskprotocol.Append{Disk: testDisk, Version: c.record.GetVersion(), Committed: c.committed, Entry: entry}).Error.ToError())
		}
		c.committed = entry.Stamp
	}
}

func (c *testCluster) waitUntilComplete(hosts ...*testHost) (duration time.Duration) {
	c.Helper()
	for _, host := range hosts {
		duration += c.waitUntil("the replica is complete", func() bool { return c.getStatus(host).CompleteThrough == c.committed })
	}
	return duration
}

// listUnservedBlocks reads the local copy of host, and fails if it serves a wrong value.
func (c *testCluster) listUnservedBlocks(host *testHost) (indexes []int64) {
	c.Helper()
	local, err := host.server.engine.GetCopy(testDisk)
	c.requireSuccess(err)
	for first := int64(0); first < testBlockCount; first += 8 * extentBlockCount {
		blocks, err := local.ReadBlocks(c.committed, first, 8*extentBlockCount)
		c.requireSuccess(err)
		for _, block := range blocks {
			switch stamp := c.values[block.Index]; {
			case !block.IsIntact():
				indexes = append(indexes, block.Index)
			case stamp.IsZero() && len(block.Data) > 0, !stamp.IsZero() && !bytes.Equal(block.Data, makeBlockData(block.Index, stamp)):
				c.Fatalf("block %d has stamp %s, expected the value of %s", block.Index, block.Stamp, stamp)
			}
		}
	}
	return indexes
}

func (c *testCluster) requireCurrentDisk(host *testHost) {
	c.Helper()
	if indexes := c.listUnservedBlocks(host); len(indexes) > 0 {
		c.Fatalf("%d blocks from block %d on are not served", len(indexes), indexes[0])
	}
}

// corruptBlock changes the stored value of a block. It restarts host before, so that no replay repairs the block.
func (c *testCluster) corruptBlock(host *testHost, index int64) {
	c.Helper()
	c.crashHost(host)
	c.startHost(host)
	c.getStatus(host)
	names, err := host.diskFS.List(testDirectory)
	c.requireSuccess(err)
	for _, name := range names {
		if !strings.HasPrefix(name, "replica-") {
			continue
		}
		file, err := host.diskFS.OpenReadWrite(testDirectory+"/"+name, vfs.WriteCategoryUnspecified)
		c.requireSuccess(err)
		defer file.Close()
		content := make([]byte, 2*testSizeBytes)
		length, _ := file.ReadAt(content, 0) // The file is shorter.
		if offset := bytes.Index(content[:length], makeBlockData(index, c.values[index])); offset >= 0 {
			_, err = file.WriteAt([]byte("corrupt"), int64(offset))
			c.requireSuccess(errors.Join(err, file.Sync()))
			return
		}
	}
	c.Fatalf("no data file has block %d", index)
}
