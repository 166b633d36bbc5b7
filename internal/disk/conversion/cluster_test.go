package conversion_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/placement"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/diskservice"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

const (
	testDisk       ids.VMID = 0xd15c
	blockSize               = replicastore.BlockSize
	testBlockCount          = 6*replicastore.ExtentBlockCount + 8
	testSizeBytes           = testBlockCount * blockSize
	// controlHostCount hosts are the voters of the disk's group, and store no replicas.
	controlHostCount = 3
	storageHostCount = 5
	diskDirectory    = "/disks"
)

// testCluster runs disk services on the files of a storedState.
type testCluster struct {
	*testing.T
	network *simnet.Network
	members *membership.Static
	random  *rand.Rand
	// hosts has the storage hosts, of which the first three have testDisk at first.
	hosts, controlHosts []*testHost
	epoch               ids.Epoch
	authority           *pki.Authority
	// These fields apply to the hosts that start.
	linkRate int64
	bucket   *objectstoretest.Bucket
}

type hostFiles struct{ groupFS, diskFS *vfs.MemFS }

type testHost struct {
	hostFiles
	id      ids.HostID
	name    string
	service *diskservice.Service
	config  diskservice.Config
	// stop is nil while the host is down.
	stop func()
}

func newTestHost(name string) *testHost {
	return &testHost{name: name, hostFiles: hostFiles{vfs.NewCrashableMem(), vfs.NewCrashableMem()}}
}

// runCluster passes a cluster that has no disk, and whose hosts have not started.
func runCluster(t *testing.T, seed uint64, test func(*testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, network: simnet.New(seed), members: membership.NewStatic(), random: rand.New(rand.NewPCG(seed, 1))}
		defer c.network.Close()
		for index := range storageHostCount + controlHostCount {
			c.hosts = append(c.hosts, newTestHost(fmt.Sprint("host", index)))
		}
		c.hosts, c.controlHosts = c.hosts[:storageHostCount], c.hosts[storageHostCount:]
		defer func() { c.crashHosts(c.listAllHosts()...) }()
		test(c)
	})
}

func (c *testCluster) listAllHosts() []*testHost { return slices.Concat(c.hosts, c.controlHosts) }

func listIDs(hosts []*testHost) (hostIDs []ids.HostID) {
	for _, host := range hosts {
		hostIDs = append(hostIDs, host.id)
	}
	return hostIDs
}

func (c *testCluster) requireSuccess(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	c.Cleanup(cancel)
	return ctx
}

// startHosts skips those that run.
func (c *testCluster) startHosts(hosts ...*testHost) {
	for _, host := range hosts {
		if host.stop == nil {
			c.startHost(host)
		}
	}
}

func (c *testCluster) startHost(host *testHost) {
	var err error
	host.id, err = multiraft.LoadHostID(host.groupFS, "/groups")
	c.requireSuccess(err)
	logger, scheduler := slog.New(slog.DiscardHandler), linksched.New(c.linkRate)
	if os.Getenv("EVAC_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(c.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("local", host.name)
	}
	peers, err := c.network.NewPacedTransport(host.id, scheduler, func(config *transport.Config) { config.Authority = c.authority })
	c.requireSuccess(err)
	directory := c.members.Join(membership.Member{ID: host.id, Name: host.name, Zone: host.name, Role: membership.RoleAgent, Cordoned: slices.Contains(c.controlHosts, host)})
	monitor := liveness.New(peers, ids.New[ids.Incarnation]())
	quorumcheck.Serve(peers, monitor)
	groups, err := multiraft.Open(multiraft.Config{
		FS: host.groupFS, Directory: "/groups", Transport: peers, Liveness: monitor, Logger: logger,
		Machines: map[ids.GroupKind]multiraft.Machine{ids.KindDisk: diskrecord.Type.GetMachine()},
		Locate:   func(context.Context, ids.GroupID) []ids.HostID { return membership.ListAgents(directory) },
	})
	c.requireSuccess(err)
	host.config = diskservice.Config{
		FS: errorfs.Wrap(host.diskFS, errorfs.InjectorFunc(delaySync)), Directory: diskDirectory, CapacityBytes: 4 * testSizeBytes,
		JournalSegmentBytes: 16 * blockSize, Transport: peers, Groups: groups, Liveness: monitor, Members: directory, Logger: logger,
		WitnessPath: "/progress", CheckpointInterval: time.Second,
		RankHosts: func(_ context.Context, request placement.DiskRequest) (ranked []ids.HostID) {
			members := directory.ListMembers()
			slices.SortFunc(members, func(a, b membership.Member) int { return strings.Compare(a.Name, b.Name) })
			for _, member := range members {
				if !member.Leaving && !member.Cordoned && !slices.Contains(slices.Concat(request.Keep, request.Excluded), member.ID) {
					ranked = append(ranked, member.ID)
				}
			}
			return ranked
		},
	}
	if c.bucket != nil {
		objects := c.bucket.OpenStore(scheduler)
		host.config.GetObjectStore = func() *objectstore.Store { return objects }
	}
	host.service, err = diskservice.Open(host.config)
	c.requireSuccess(err)
	host.stop = func() {
		host.service.Close()
		c.requireSuccess(groups.Close())
		monitor.Close()
		peers.Close()
		scheduler.Close()
	}
}

// delaySync gives each sync a duration, within which a crash can fall.
func delaySync(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileSyncData {
		time.Sleep(time.Millisecond)
	}
	return nil
}

func (f hostFiles) cloneSyncedFiles() hostFiles {
	return hostFiles{f.groupFS.CrashClone(vfs.CrashCloneCfg{}), f.diskFS.CrashClone(vfs.CrashCloneCfg{})}
}

// crashHosts is one power loss of those of hosts that run. It drops a random part of their unsynced replica data.
func (c *testCluster) crashHosts(hosts ...*testHost) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host *testHost) bool { return host.stop == nil })
	for _, host := range hosts {
		c.network.Crash(host.id)
		host.groupFS = host.groupFS.CrashClone(vfs.CrashCloneCfg{})
		host.diskFS = host.diskFS.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(3), RNG: c.random})
	}
	for _, host := range hosts {
		host.stop()
		host.stop = nil
	}
}

func (c *testCluster) attachDisk(host *testHost) *diskclient.Device {
	c.epoch++
	return host.service.Attach(testDisk, testSizeBytes, c.epoch)
}

func (c *testCluster) readRecord() diskrecord.Record {
	c.Helper()
	record, err := diskrecord.Type.Read(c.newContext(), c.controlHosts[0].config.Groups, testDisk)
	c.requireSuccess(err)
	return record
}

func (c *testCluster) waitUntilRecord(description string, condition func(diskrecord.Record) bool) {
	c.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !condition(c.readRecord()); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("timeout while waiting until %s; the record is %+v", description, c.readRecord())
		}
	}
}

// openStoredReplica returns the replica in a clone of files, or nil.
func (c *testCluster) openStoredReplica(files hostFiles) (*replicastore.Engine, *replicastore.Replica) {
	engine, err := replicastore.Open(replicastore.Config{FS: files.cloneSyncedFiles().diskFS, Directory: diskDirectory})
	c.requireSuccess(err)
	c.Cleanup(engine.Close)
	replica, _ := engine.GetReplica(testDisk) // The error is ErrNotFound.
	return engine, replica
}
