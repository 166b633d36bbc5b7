package diskservice

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/placement"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport/simnet"
)

const (
	testDisk       ids.VMID = 0xd15c
	blockSize               = replicastore.BlockSize
	testBlockCount          = 8 * replicastore.ExtentBlockCount
	testSizeBytes           = testBlockCount * blockSize
	// controlHostCount hosts store no replicas and never fail.
	controlHostCount = 3
)

type clusterOptions struct {
	seed uint64
	// hostCount storage hosts are in three zones. The first three have testDisk.
	hostCount int
	// hasStorageVoters puts the disk's group on the first five storage hosts instead of the control hosts.
	hasStorageVoters bool
	// linkRate is in bytes per second. Zero is unlimited.
	linkRate int64
	// sizeBytes is that of testDisk. Zero selects testSizeBytes.
	sizeBytes int64
	// configure, if set, changes the configuration of each host before it starts.
	configure func(*Config)
}

type testCluster struct {
	*testing.T
	options clusterOptions
	network *simnet.Network
	members *membership.Static
	// hosts has the storage hosts.
	hosts, controlHosts []*testHost
	random              *rand.Rand
}

type testHost struct {
	id         ids.HostID
	name, zone string
	isCordoned bool
	// The file systems are separate so that a rollback of replicas is invisible to Raft.
	groupFS *vfs.MemFS
	diskFS  *diskVolume
	// syncDelay is added to each sync of a replica, which also waits while isStalled.
	syncDelay         atomic.Int64
	isStalled, isFull atomic.Bool

	// areReadsStalled blocks the reads of blocks, and so the fills from this host.
	areReadsStalled atomic.Bool
	// observeOperation, if set, precedes each operation on diskFS.
	observeOperation atomic.Pointer[func(errorfs.Op)]

	failpoints failpoint.Set

	service *Service
	config  Config
	// stop is nil while the host is down.
	stop func()
}

func runCluster(t *testing.T, options clusterOptions, test func(*testCluster)) {
	t.Parallel()
	options.sizeBytes = cmp.Or(options.sizeBytes, testSizeBytes)
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, options: options, network: simnet.New(options.seed), members: membership.NewStatic(), random: rand.New(rand.NewPCG(options.seed, 1))}
		defer c.network.Close()
		for index := range options.hostCount + controlHostCount {
			host := &testHost{
				name: fmt.Sprint("host", index), zone: fmt.Sprint(index % 3), isCordoned: index >= options.hostCount,
				groupFS: vfs.NewCrashableMem(), diskFS: newDiskVolume(),
			}
			c.startHost(host)
			defer c.crashHost(host)
			c.hosts = append(c.hosts, host)
		}
		c.hosts, c.controlHosts = c.hosts[:options.hostCount], c.hosts[options.hostCount:]
		voters := c.controlHosts
		if options.hasStorageVoters {
			voters = c.hosts[:5]
		}
		ctx, observer := c.newContext(), c.controlHosts[0]
		c.requireSuccess(observer.service.CreateDisk(ctx, testDisk, options.sizeBytes, listIDs(c.hosts[:min(3, options.hostCount)]...)))
		c.requireSuccess(observer.config.Groups.SetMembers(ctx, testDisk.GetGroup(ids.KindDisk), listIDs(voters...)))
		test(c)
	})
}

func listIDs(hosts ...*testHost) (hostIDs []ids.HostID) {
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

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), 2*time.Minute)
	c.Cleanup(cancel)
	return ctx
}

func (c *testCluster) startHost(host *testHost) {
	var err error
	host.areReadsStalled.Store(false)
	host.id, err = multiraft.LoadHostID(host.groupFS, "/groups")
	c.requireSuccess(err)
	logger, scheduler := slog.New(slog.DiscardHandler), linksched.New(c.options.linkRate)
	if os.Getenv("EVAC_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(c.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("local", host.name, "local_id", host.id)
	}
	peers, err := c.network.NewPacedTransport(host.id, scheduler)
	c.requireSuccess(err)
	directory := c.members.Join(membership.Member{ID: host.id, Name: host.name, Zone: host.zone, Cordoned: host.isCordoned})
	monitor := liveness.New(peers, ids.New[ids.Incarnation]())
	quorumcheck.Serve(peers, monitor)
	groups, err := multiraft.Open(multiraft.Config{
		FS: host.groupFS, Directory: "/groups", Transport: peers, Liveness: monitor, Logger: logger,
		Machines: map[ids.GroupKind]multiraft.Machine{ids.KindDisk: diskrecord.Type.GetMachine()},
		Locate: func(context.Context, ids.GroupID) []ids.HostID {
			return rankHosts(directory, func(hoststate.State) bool { return true }, placement.DiskRequest{})
		},
	})
	c.requireSuccess(err)
	host.config = Config{
		FS: errorfs.Wrap(host.diskFS, errorfs.InjectorFunc(host.injectFault)), Directory: "/disks", CapacityBytes: 4 * c.options.sizeBytes,
		JournalSegmentBytes: 64 * blockSize, Transport: peers, Groups: groups, Liveness: monitor, Members: directory, Logger: logger,
		Failpoints: &host.failpoints,
		RankHosts: func(_ context.Context, request placement.DiskRequest) []ids.HostID {
			return rankHosts(directory, hoststate.State.CanHoldReplica, request)
		},
	}
	if c.options.configure != nil {
		c.options.configure(&host.config)
	}
	host.service, err = Open(host.config)
	c.requireSuccess(err)
	host.stop = func() {
		host.service.Close()
		c.requireSuccess(groups.Close())
		monitor.Close()
		peers.Close()
		scheduler.Close()
	}
}

// rankHosts prefers the zones that request.Keep does not cover, and then earlier names.
func rankHosts(directory membership.Directory, isIncluded func(hoststate.State) bool, request placement.DiskRequest) (hosts []ids.HostID) {
	zoneCounts := map[string]int{}
	for _, host := range request.Keep {
		member, _ := directory.GetMember(host)
		zoneCounts[member.Zone]++
	}
	members := hoststate.ListGossipedMembers(directory, isIncluded)
	slices.SortFunc(members, func(a, b membership.Member) int {
		return cmp.Or(zoneCounts[a.Zone]-zoneCounts[b.Zone], cmp.Compare(a.Name, b.Name))
	})
	for _, member := range members {
		if !slices.Contains(slices.Concat(request.Keep, request.Excluded), member.ID) {
			hosts = append(hosts, member.ID)
		}
	}
	return hosts
}

func (h *testHost) injectFault(operation errorfs.Op) error {
	if observe := h.observeOperation.Load(); observe != nil {
		(*observe)(operation)
	}
	if h.areReadsStalled.Load() && operation.Kind == errorfs.OpFileReadAt && isDataFile(operation.Path) && mayBlockRead(operation) {
		for h.areReadsStalled.Load() {
			time.Sleep(50 * time.Millisecond)
		}
	}
	if operation.Kind == errorfs.OpFileSyncData {
		for time.Sleep(time.Duration(h.syncDelay.Load())); h.isStalled.Load(); {
			time.Sleep(10 * time.Millisecond)
		}
	}
	if operation.Kind == errorfs.OpFileWriteAt && h.isFull.Load() {
		return syscall.ENOSPC
	}
	return nil
}

// mayBlockRead excludes the reads under a mutex, because simulated time stands still while a goroutine waits for one. They are
// those of the entry page at the start of a slot, and those within a function with the suffix Locked.
func mayBlockRead(operation errorfs.Op) bool {
	return operation.Offset%(replicastore.ExtentBytes+blockSize) != 0 && !bytes.Contains(debug.Stack(), []byte("Locked("))
}

func isDataFile(name string) bool { return strings.HasPrefix(path.Base(name), "replica-") }

func (h *testHost) repairStorage() {
	h.areReadsStalled.Store(false)
	h.syncDelay.Store(0)
	h.isStalled.Store(false)
	h.isFull.Store(false)
}

// setNotice revokes the host, or withdraws its notice if deadline is zero.
func (h *testHost) setNotice(deadline time.Time) {
	h.config.Members.UpdateLocal(func(member *membership.Member) { member.Leaving = !deadline.IsZero() })
	h.config.Liveness.SetLeaving(!deadline.IsZero(), deadline)
}

// crashHost stops a running host, and drops a random part of its unsynced replica data.
func (c *testCluster) crashHost(host *testHost) { c.cutPower(host)() }

// cutPower fixes the files that the running ones among hosts restart with, in one instant. The result ends their goroutines.
func (c *testCluster) cutPower(hosts ...*testHost) (stopHosts func()) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host *testHost) bool { return host.stop == nil })
	for _, host := range hosts {
		c.network.Crash(host.id)
	}
	for _, host := range hosts {
		host.service.Client.Close() // A local writer must not get an acknowledgement that the files below lack.
		host.groupFS = host.groupFS.CrashClone(vfs.CrashCloneCfg{})
		host.diskFS = host.diskFS.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(3), RNG: c.random})
	}
	return func() {
		for _, host := range hosts {
			if host.repairStorage(); host.stop != nil {
				host.stop()
				host.stop = nil
			}
		}
	}
}

func (c *testCluster) attachDisk(host *testHost, epoch ids.Epoch) *diskclient.Device {
	c.Helper()
	device := host.service.Attach(testDisk, testSizeBytes, epoch)
	c.requireSuccess(device.WaitUntilReady(c.newContext()))
	return device
}

func (c *testCluster) readRecord() diskrecord.Record {
	c.Helper()
	record, err := diskrecord.Type.Read(c.newContext(), c.controlHosts[0].config.Groups, testDisk)
	c.requireSuccess(err)
	return record
}

func (c *testCluster) waitUntilRecord(description string, condition func(diskrecord.Record) bool) {
	c.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !condition(c.readRecord()); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("timeout while waiting until %s; the record is %+v", description, c.readRecord())
		}
	}
}

// waitUntilReplicasAre also waits until no other running host has files of the disk.
func (c *testCluster) waitUntilReplicasAre(hosts ...*testHost) {
	c.Helper()
	c.waitUntilRecord(fmt.Sprint("the complete replicas are ", listIDs(hosts...)), func(record diskrecord.Record) bool {
		return len(record.Replicas) == len(hosts) && !slices.ContainsFunc(c.hosts, func(host *testHost) bool {
			if slices.Contains(hosts, host) {
				return !slices.Contains(record.ListCompleteHosts(), host.id)
			}
			return host.stop != nil && len(host.service.GetUsage().Replicas) > 0
		})
	})
}

// makeBlock begins with value. Unless that is 0, the rest does not compress, so that a write loads the links between zones.
func makeBlock(value uint64) []byte {
	block := make([]byte, blockSize)
	if binary.LittleEndian.PutUint64(block, value); value != 0 {
		_, _ = rand.NewChaCha8([32]byte(block)).Read(block[8:]) // It never fails.
	}
	return block
}

// writeBlock returns the simulated time that the write took.
func (c *testCluster) writeBlock(device *diskclient.Device, index int64, value uint64) time.Duration {
	c.Helper()
	startTime := time.Now()
	c.requireSuccess(device.WriteAt(c.newContext(), makeBlock(value), index*blockSize))
	return time.Since(startTime)
}

func (c *testCluster) requireBlock(device *diskclient.Device, index int64, expected uint64) {
	c.Helper()
	data := make([]byte, blockSize)
	c.requireSuccess(device.ReadAt(c.newContext(), data, index*blockSize))
	if !bytes.Equal(data, makeBlock(expected)) {
		c.Fatalf("block %d has value %d, expected %d", index, binary.LittleEndian.Uint64(data), expected)
	}
}
