package upgrade

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/agent/datadir"
	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/placement"
	"evac/internal/disk/diskservice"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

// diskCluster runs only the Raft groups and the disk services of agents, in a synctest bubble.
type diskCluster struct {
	*testing.T
	network   *simnet.Network
	members   *membership.Static
	authority *pki.Authority
	// bucket is nil without an object store.
	bucket *objectstoretest.Bucket
	hosts  []diskHost
}

type diskHost struct {
	service *diskservice.Service
	groups  *multiraft.Node
}

func newDiskCluster(t *testing.T) *diskCluster {
	c := &diskCluster{T: t, network: simnet.New(1), members: membership.NewStatic()}
	c.authority = c.network.GetAuthority()
	t.Cleanup(c.network.Close)
	return c
}

func (c *diskCluster) startHost(name, zone string, files vfs.FS, dataDirectory string) {
	logger, scheduler := slog.New(slog.DiscardHandler), linksched.New(0)
	if os.Getenv("EVAC_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(c.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("local", name)
	}
	raftDirectory := datadir.Raft.GetPath(files, dataDirectory)
	host, err := multiraft.LoadHostID(files, raftDirectory)
	requireNoError(c.T, err)
	logger.Info("starting", "id", host)
	peers, err := c.network.NewPacedTransport(host, scheduler, func(config *transport.Config) { config.Authority = c.authority })
	requireNoError(c.T, err)
	directory := c.members.Join(membership.Member{ID: host, Name: name, Zone: zone, Role: membership.RoleAgent})
	monitor := liveness.New(peers, ids.New[ids.Incarnation]())
	quorumcheck.Serve(peers, monitor)
	groups, err := multiraft.Open(multiraft.Config{
		FS: files, Directory: raftDirectory, Transport: peers, Liveness: monitor, Logger: logger, Machines: machines,
		ListAgents: func() []ids.HostID { return membership.ListAgents(directory) },
		Locate:     func(context.Context, ids.GroupID) []ids.HostID { return membership.ListAgents(directory) },
	})
	requireNoError(c.T, err)
	config := diskservice.Config{
		FS: files, Directory: datadir.Disks.GetPath(files, dataDirectory), WitnessPath: files.PathJoin(raftDirectory, datadir.DiskProgressFile),
		CapacityBytes: 100 << 30, Transport: peers, Groups: groups, Liveness: monitor, Members: directory, Logger: logger,
		RankHosts: func(_ context.Context, request placement.DiskRequest) []ids.HostID {
			return slices.DeleteFunc(membership.ListAgents(directory), func(agent ids.HostID) bool {
				return slices.Contains(request.Keep, agent) || slices.Contains(request.Excluded, agent)
			})
		},
	}
	if c.bucket != nil {
		objects := c.bucket.OpenStore(scheduler)
		config.GetObjectStore = func() *objectstore.Store { return objects }
	}
	service, err := diskservice.Open(config)
	requireNoError(c.T, err)
	c.hosts = append(c.hosts, diskHost{service, groups})
	c.Cleanup(func() {
		service.Close()
		requireNoError(c.T, groups.Close())
		monitor.Close()
		peers.Close()
		scheduler.Close()
	})
}
