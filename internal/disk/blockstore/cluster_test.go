package blockstore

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
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/placement"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport/simnet"
)

const (
	testDisk       ids.VMID = 0xd15c
	testBlockCount          = 3 * replicastore.ExtentBlockCount
	testSizeBytes           = testBlockCount * blockSize
)

// hostNumber names a host in tests, because real IDs are random. It is an alias so that a record
// can be translated by convertRecord.
type hostNumber = ids.HostID

// controlHosts store no replicas and never fail, so that a test can observe the record.
var controlHosts = []hostNumber{101, 102, 103}

type clusterOptions struct {
	seed uint64
	// hostCount storage hosts have the numbers from 1, and host n is in zone n mod 3.
	hostCount int
	// pinsGroups keeps the disk groups on controlHosts. Otherwise they follow their replicas.
	pinsGroups bool
	// linkRate paces copies, in bytes per second. Zero is unlimited.
	linkRate int64
	// capacityBytes is that of each host. Zero selects eight times testSizeBytes.
	capacityBytes int64
	// directory, if set, stores the replicas in real files, which can be large and sparse.
	directory string
	// hasWitness records the progress beside the groups. Without it, a rollback is that of a whole data directory.
	hasWitness bool
	// bucket, if set, receives a checkpoint every checkpointInterval, or every second.
	bucket             *objectstoretest.Bucket
	checkpointInterval time.Duration
	scrubInterval      time.Duration
	// losesOnlyTable makes loseTable keep the journal key and the slots, from which the undo log restores the last writes.
	losesOnlyTable bool
}

type testCluster struct {
	t       *testing.T
	options clusterOptions
	network *simnet.Network
	members *membership.Static
	hosts   map[hostNumber]*testHost
	random  *rand.Rand
}

type testHost struct {
	id ids.HostID
	// The file systems are separate so that a rollback of replicas is invisible to Raft.
	groupFS, diskFS                 *vfs.MemFS
	isStalled, isFull, isUnreadable atomic.Bool
	// stallsReads extends isStalled from syncs to reads.
	stallsReads, failsRemovals atomic.Bool
	damageReportCount          atomic.Int64
	failpoints                 failpoint.Set

	store     *Store
	groups    *multiraft.Node
	monitor   *liveness.Monitor
	directory membership.Directory
	// stop is nil while the host is down.
	stop func()
	// unreadableDataOffset, unless zero, fails the reads of a data file that begin there.
	unreadableDataOffset atomic.Int64
}

// runCluster runs test in a bubble with a cluster that has testDisk on hosts 1, 2 and 3.
func runCluster(t *testing.T, options clusterOptions, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, options: options, network: simnet.New(options.seed), members: membership.NewStatic(),
			hosts: make(map[hostNumber]*testHost), random: rand.New(rand.NewPCG(options.seed, 1)),
		}
		defer c.network.Close()
		defer func() {
			for number := range c.hosts {
				c.crashHost(number)
			}
		}()
		hosts := slices.Clone(controlHosts)
		if !options.pinsGroups {
			hosts = hosts[:1]
		}
		for index := range hostNumber(options.hostCount) {
			hosts = append(hosts, index+1)
		}
		for _, number := range hosts {
			c.startHost(number)
		}
		c.createDisk(testDisk, []hostNumber{1, 2, 3}[:min(3, options.hostCount)]...)
		test(t, c)
	})
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func newTestLogger(host ids.HostID) *slog.Logger {
	if os.Getenv("EVAC_TEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("local", uint64(host))
}

func (c *testCluster) getIDs(numbers ...hostNumber) (hosts []ids.HostID) {
	for _, number := range numbers {
		hosts = append(hosts, c.hosts[number].id)
	}
	return hosts
}

// convertRecord replaces the IDs of the replicas' hosts with their numbers.
func (c *testCluster) convertRecord(record diskrecord.Record) diskrecord.Record {
	record.Replicas = slices.Clone(record.Replicas)
	for number, host := range c.hosts {
		if index := slices.Index(record.ListHosts(), host.id); index >= 0 {
			record.Replicas[index].Host = number
		}
	}
	return record
}

func (c *testCluster) setBlocked(from, to hostNumber, isBlocked bool) {
	c.network.SetBlocked(c.hosts[from].id, c.hosts[to].id, isBlocked)
}

func (c *testCluster) startHost(number hostNumber) {
	t, host := c.t, c.hosts[number]
	if host == nil {
		host = &testHost{groupFS: vfs.NewCrashableMem(), diskFS: vfs.NewCrashableMem()}
		c.hosts[number] = host
	}
	id, err := multiraft.LoadHostID(host.groupFS, "/groups")
	requireNoError(t, err)
	host.id = id
	scheduler := linksched.New(c.options.linkRate)
	endpoint, err := c.network.NewPacedTransport(id, scheduler)
	requireNoError(t, err)
	directory := c.members.Join(membership.Member{
		ID: id, Name: number.String(), Zone: fmt.Sprint(uint64(number % 3)), Cordoned: number >= controlHosts[0],
	})
	monitor := liveness.New(endpoint, ids.New[ids.Incarnation]())
	placement.RetentionMethod.Handle(endpoint, func(context.Context, ids.HostID, placement.RetentionRequest) (time.Duration, error) {
		return hoststate.View{Members: directory, Liveness: monitor}.GetState(id).GetRemainingLifetime(time.Now()), nil
	})
	quorumcheck.Serve(endpoint, monitor)
	groups, err := multiraft.Open(multiraft.Config{
		FS: host.groupFS, Directory: "/groups", Transport: endpoint, Liveness: monitor, Logger: newTestLogger(number).With("local_id", id),
		Machines: map[ids.GroupKind]multiraft.Machine{ids.KindDisk: diskrecord.Type.GetMachine()},
		Locate: func(context.Context, ids.GroupID) (hosts []ids.HostID) {
			for _, member := range directory.ListMembers() {
				hosts = append(hosts, member.ID)
			}
			return hosts
		},
	})
	requireNoError(t, err)
	config := Config{
		FS: errorfs.Wrap(presizingFS{host.diskFS}, errorfs.InjectorFunc(host.injectFault)), Directory: "/disks",
		CapacityBytes: cmp.Or(c.options.capacityBytes, 8*testSizeBytes), JournalSegmentBytes: 32 * blockSize, Logger: newTestLogger(number).With("local_id", id),
		Transport: endpoint, Groups: groups, Liveness: monitor, Members: directory, Failpoints: &host.failpoints, ScrubInterval: c.options.scrubInterval,
		ReportDamage: func(context.Context, ids.VMID, int64) { host.damageReportCount.Add(1) },
		RankHosts: func(ctx context.Context, request placement.DiskRequest) []ids.HostID {
			hosts, placer := rankHosts(directory, request.Keep), placement.Placer{Transport: endpoint, Members: directory}
			if hosts = subtractHosts(hosts, request.Excluded...); len(hosts) == 0 {
				for _, host := range placer.ListOutlastingHosts(ctx, request.MinLifetime, nil, request.Excluded) {
					hosts = append(hosts, host.ID)
				}
			}
			return hosts
		},
	}
	if c.options.directory != "" {
		config.FS, config.Directory = vfs.Default, filepath.Join(c.options.directory, id.String())
		config.CapacityBytes, config.JournalSegmentBytes = replicastore.MaxSizeBytes, 0
	}
	if c.options.bucket != nil {
		objects := c.options.bucket.OpenStore(scheduler)
		config.GetObjectStore, config.CheckpointInterval = func() *objectstore.Store { return objects }, cmp.Or(c.options.checkpointInterval, time.Second)
	}
	if c.options.hasWitness {
		config.FS, config.WitnessPath = witnessFS{config.FS, host.groupFS}, witnessDirectory+"/progress"
	}
	store, err := Open(config)
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var reconciler sync.WaitGroup
	if !c.options.pinsGroups {
		reconciler.Go(func() { reconcileGroups(ctx, groups, directory) })
	}
	host.store, host.groups, host.monitor, host.directory = store, groups, monitor, directory
	host.stop = func() {
		cancel()
		reconciler.Wait()
		requireNoError(t, errors.Join(store.Close(), groups.Close()))
		monitor.Close()
		endpoint.Close()
		scheduler.Close()
	}
}

// presizingFS fills new replica files with zeros, because MemFS extends a file in WriteAt one
// byte at a time, which is slow under the race detector.
type presizingFS struct{ *vfs.MemFS }

func (f presizingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	_, statErr := f.Stat(name)
	file, err := f.MemFS.OpenReadWrite(name, category, options...)
	if err == nil && statErr != nil && strings.Contains(name, "replica-") {
		_, err = file.Write(make([]byte, testSizeBytes+testSizeBytes/replicastore.ExtentBlockCount))
	}
	return file, err
}

func (h *testHost) injectFault(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpRemove && h.failsRemovals.Load() {
		return syscall.EIO
	}
	for (operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileReadAt && h.stallsReads.Load()) && h.isStalled.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	if operation.Kind == errorfs.OpFileWriteAt && h.isFull.Load() {
		return syscall.ENOSPC
	}
	isBadSector := operation.Offset > 0 && operation.Offset == h.unreadableDataOffset.Load() && strings.Contains(operation.Path, "replica-")
	if operation.Kind == errorfs.OpFileReadAt && (h.isUnreadable.Load() || isBadSector) {
		return syscall.EIO
	}
	return nil
}

// rankHosts prefers zones that keep does not cover, and then lower host numbers.
func rankHosts(directory membership.Directory, keep []ids.HostID) (hosts []ids.HostID) {
	for _, member := range directory.ListMembers() {
		if !member.Leaving && !member.Cordoned && !slices.Contains(keep, member.ID) {
			hosts = append(hosts, member.ID)
		}
	}
	getMember := func(host ids.HostID) membership.Member {
		member, _ := directory.GetMember(host)
		return member
	}
	countNeighbors := func(host ids.HostID) int {
		return len(filterHosts(keep, func(kept ids.HostID) bool { return getMember(kept).Zone == getMember(host).Zone }))
	}
	slices.SortStableFunc(hosts, func(a, b ids.HostID) int {
		return cmp.Or(countNeighbors(a)-countNeighbors(b), cmp.Compare(getMember(a).Name, getMember(b).Name))
	})
	return hosts
}

// reconcileGroups keeps three voters of each group on the hosts of its replicas.
func reconcileGroups(ctx context.Context, groups *multiraft.Node, directory membership.Directory) {
	for workqueue.Sleep(ctx, 200*time.Millisecond) == nil {
		for _, info := range groups.ListLocalGroups() {
			record, _, ok := diskrecord.Type.GetLocal(groups, ids.VMID(info.Group.Key))
			hosts := filterHosts(record.ListHosts(), func(host ids.HostID) bool {
				member, _ := directory.GetMember(host)
				return !member.Leaving
			})
			if ok && info.IsLeader && len(hosts) >= 3 && len(subtractHosts(info.Voters, hosts[:3]...)) > 0 {
				ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
				_ = groups.SetMembers(ctx, info.Group, hosts[:3]) // The next pass repeats it.
				cancel()
			}
		}
	}
}

// crashHost stops a running host and drops a random part of its unsynced replica data.
func (c *testCluster) crashHost(number hostNumber) {
	host := c.hosts[number]
	if host.stop == nil {
		return
	}
	c.network.Crash(host.id)
	host.groupFS = host.groupFS.CrashClone(vfs.CrashCloneCfg{})
	host.diskFS = host.diskFS.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(3), RNG: c.random})
	host.isStalled.Store(false)
	host.isFull.Store(false)
	host.isUnreadable.Store(false)
	host.stop()
	host.stop = nil
}

func (c *testCluster) setLeaving(number hostNumber, isLeaving bool) {
	c.hosts[number].directory.UpdateLocal(func(member *membership.Member) { member.Leaving = isLeaving })
	c.hosts[number].monitor.SetLeaving(isLeaving, time.Time{})
}

func (c *testCluster) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) getObserver() *Store { return c.hosts[controlHosts[0]].store }

func (c *testCluster) createDisk(disk ids.VMID, hosts ...hostNumber) {
	c.t.Helper()
	ctx := c.newContext(time.Minute)
	requireNoError(c.t, c.getObserver().CreateDisk(ctx, disk, testSizeBytes, c.getIDs(hosts...)))
	if c.options.pinsGroups {
		requireNoError(c.t, c.getObserver().config.Groups.SetMembers(ctx, disk.GetGroup(ids.KindDisk), c.getIDs(controlHosts...)))
	}
}

func (c *testCluster) attachDisk(host hostNumber, epoch ids.Epoch) *Device {
	c.t.Helper()
	device := c.hosts[host].store.Attach(testDisk, testSizeBytes, epoch)
	requireNoError(c.t, device.WaitUntilReady(c.newContext(time.Minute)))
	return device
}

func (c *testCluster) readRecord() diskrecord.Record {
	c.t.Helper()
	record, err := diskrecord.Type.Read(c.newContext(time.Minute), c.getObserver().config.Groups, testDisk)
	requireNoError(c.t, err)
	return c.convertRecord(record)
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting until %s; record is %+v", description, c.readRecord())
		}
	}
}

// waitUntilReplicasAre waits until the record names exactly hosts, all of them complete.
func (c *testCluster) waitUntilReplicasAre(hosts ...hostNumber) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("the replicas are on ", hosts), func() bool {
		record := c.readRecord()
		return len(record.Replicas) == len(hosts) && len(subtractHosts(hosts, record.ListCompleteHosts()...)) == 0
	})
}

func makeBlock(value uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, value), blockSize/8)
}

// fillDisk writes value to every block.
func (c *testCluster) fillDisk(device *Device, value uint64) {
	c.t.Helper()
	requireNoError(c.t, device.WriteAt(c.newContext(time.Minute), bytes.Repeat(makeBlock(value), testBlockCount), 0))
}

// writeBlock returns the simulated time that the write took.
func (c *testCluster) writeBlock(device *Device, index int64, value uint64) time.Duration {
	c.t.Helper()
	start := time.Now()
	requireNoError(c.t, device.WriteAt(c.newContext(time.Minute), makeBlock(value), index*blockSize))
	return time.Since(start)
}

func (c *testCluster) requireBlock(device *Device, index int64, expected uint64) {
	c.t.Helper()
	data := make([]byte, blockSize)
	requireNoError(c.t, device.ReadAt(c.newContext(time.Minute), data, index*blockSize))
	if !bytes.Equal(data, makeBlock(expected)) {
		c.t.Fatalf("block %d has value %d, expected %d", index, binary.LittleEndian.Uint64(data), expected)
	}
}

func (c *testCluster) readLocalBlocks(host hostNumber) []replicastore.Block {
	c.t.Helper()
	replica, err := c.hosts[host].store.engine.GetReplica(testDisk)
	requireNoError(c.t, err)
	blocks, _, err := replica.ReadBlocks(0, testBlockCount)
	requireNoError(c.t, err)
	return blocks
}

// requireIdenticalReplicas compares every complete replica with what device reads.
func (c *testCluster) requireIdenticalReplicas(device *Device) {
	c.t.Helper()
	expected := make([]byte, testSizeBytes)
	requireNoError(c.t, device.ReadAt(c.newContext(time.Minute), expected, 0))
	for _, host := range c.readRecord().ListCompleteHosts() {
		for _, block := range c.readLocalBlocks(host) {
			data := make([]byte, blockSize)
			if copy(data, block.Data); block.Corrupt || !bytes.Equal(data, expected[block.Index*blockSize:][:blockSize]) {
				c.t.Fatalf("block %d with stamp %s on host %s differs from the device's", block.Index, block.Stamp, host)
			}
		}
	}
}

// corruptBlock overwrites a part of a written block in the only replica of host. It finds the slot by
// trial, and reads through a pin, which does not report the damage.
func (c *testCluster) corruptBlock(host hostNumber, index int64) {
	c.t.Helper()
	replica, err := c.hosts[host].store.engine.GetReplica(testDisk)
	requireNoError(c.t, err)
	pin, err := replica.PinChanges(func(int64) diskrecord.Stamp { return diskrecord.Stamp{} })
	requireNoError(c.t, err)
	defer pin.Release()
	path, content := c.readFile(host, "replica-")
	for offset := (1 + index%replicastore.ExtentBlockCount) * blockSize; offset < int64(len(content)); offset += blockSize + extentBytes {
		c.overwriteFile(host, path, []byte{^content[offset]}, offset)
		blocks, err := pin.ReadExtent(index / replicastore.ExtentBlockCount)
		requireNoError(c.t, err)
		if slices.ContainsFunc(blocks, func(block replicastore.Block) bool { return block.Index == index && block.Corrupt }) {
			return
		}
		c.overwriteFile(host, path, content[offset:offset+1], offset)
	}
	c.t.Fatalf("block %d is not in %s", index, path)
}
