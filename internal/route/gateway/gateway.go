// Package gateway forwards IPv4 packets between a TUN device and the owner of each VM address, and
// fences old owners by epoch.
//
// A gateway keeps no connection state and no durable routes. It finds agents by gossip and leases
// its routes from them (package routelease), so gateways can be added, restarted and lost freely. A
// packet without a valid route is held for up to 3 s, within 4 MiB per VM and 64 MiB per direction
// and shard.
// A packet with a stale epoch is dropped, counted and reported to its sender. Packets between VMs
// pass the same checks without entering the kernel.
//
// A packet to or from the public address of a pool passes unchanged. Its port selects the VM (package nat).
//
// There is a shard for each processor, up to 16, and the packets from one host use one shard. One thread serves all shards
// until it is busy (workerSet). Under overload a shard serves
// its VMs in round robin, in both directions. Agents avoid a gateway that answers 25 ms later than twice the fastest, unless it alone serves the pool.
//
// A live migration does not wait for the route leases. A guest's packet therefore also needs a permit of its
// sender (package overlay), which ends before a successor runs. A packet without one is held, and its sender is asked.
//
// Each announcement also goes to a fence socket, which the gateway reads before it forwards, so that a backlog
// keeps no route on an old owner for more than 40 ms.
//
// The lease, the fences and the permit are checked for each packet immediately before its write to the device. The
// process can be stopped between the two, so the kernel checks the expiry of the lease and the permit again. Packets
// between VMs instead get a tunnel.SenderTag, by which the receiving port drops those that a successor has overtaken.
//
// # Kernel checks
//
// Every pathCheckInterval the gateway restores the state and MTU of its device, the route, the DNS address, and the global and
// per-device forwarding settings. It is not ready if /proc/sys is read-only and forwarding is off, or after 2.5 s without a
// client's packet or a test packet (see kernelPath).
//
// The gateway exits if its device is deleted. It is not ready while another route takes the VM network's first address or
// the firewall drops forwarded packets. If no packet has passed since its start, agents and pools prefer other gateways.
// So do pools while it has no route to known clients (clientRoutes), serves no DNS, or is late or lossy (serviceProber).
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/clusterversion"
	"evac/internal/cluster/keysync"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
	"evac/internal/route/directory"
	"evac/internal/route/gateway/poolclaim"
	"evac/internal/route/guestfilter"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

// DefaultTUNName is used if Config.TUNName is empty.
const DefaultTUNName = "evac0"

// Config configures Run.
type Config struct {
	Name, Release string
	// Zone makes the agents of that zone prefer the gateway. It may be empty.
	Zone string
	// DataDirectory holds the lasting ID, the member cache, the cluster version and the recovery fences.
	DataDirectory string
	Address       netip.AddrPort
	Seeds         []string
	Authority     *pki.Authority
	TUNName       string
	// Keys needs no Transport and no Members.
	Keys keysync.Config
	// GuestAllowed holds the exceptions of package guestfilter.
	GuestAllowed []netip.Prefix
	// DNSUpstream is directory.Server.Upstream.
	DNSUpstream netip.AddrPort
	// PoolHook is the command that routes an address pool to the gateway, or empty. See package poolclaim.
	PoolHook string
	// PublicPacketRate limits the packets per second from public networks to one VM. Zero selects the default.
	PublicPacketRate int
	Packing          tunnel.Packing
	// AllowsMissingExpiryFilter lets the gateway run although the kernel does not check the expiry of its packets.
	AllowsMissingExpiryFilter bool
	// Drain is closed to make the gateway hand its traffic to the others and return. It forwards for at
	// least ShutdownDelay more.
	Drain         <-chan struct{}
	ShutdownDelay time.Duration
	// OnStart, unless it is nil, is called when the gateway starts to forward.
	OnStart func(getStats func() Stats)
	Logger  *slog.Logger
}

// Stats counts events since the start of the process.
type Stats struct {
	// StalePacketsRejected are guest packets with an epoch below the highest known.
	StalePacketsRejected int64
	// StaleAnnouncementsRejected are the periodic ownership claims of stale owners.
	StaleAnnouncementsRejected int64
	// ForwardedPackets and ForwardedBytes count IP packets in both directions.
	ForwardedPackets, ForwardedBytes int64
	// Datagrams counts the overlay datagrams in both directions. PackingInterval is the current one.
	Datagrams       int64                 `cbor:",omitempty"`
	PackingInterval time.Duration         `cbor:",omitempty"`
	DatagramKinds   tunnel.DatagramCounts `cbor:"2,keyasint,omitzero"`
	// HeldInboundPackets and HeldOutboundPackets had to wait for a route, and for a lease or a permit of their sender.
	HeldInboundPackets  int64 `cbor:"3,keyasint,omitempty"`
	HeldOutboundPackets int64 `cbor:"4,keyasint,omitempty"`
	// UnroutablePackets were dropped from a hold queue by its time or size limit, as without a lease or a permit, or because
	// their sender lost its epoch or its lease during the hold.
	UnroutablePackets int64
	// OverloadPackets were dropped because their VM sent or received more than its share of an overloaded shard.
	OverloadPackets int64
	// PublicPacketsLimited were dropped because they exceeded Config.PublicPacketRate.
	PublicPacketsLimited int64 `cbor:",omitempty"`
	// InvalidPackets were malformed, had another VM's source address, or were for a node or a link-local address.
	InvalidPackets int64
	// InvalidDatagrams were malformed, replayed or not authentic.
	InvalidDatagrams int64
	SendFailures     int64
	// RouteCount is the current number of routes with an owner and a valid lease.
	RouteCount int
	// AgentCount is the current number of agents that gossip reports alive.
	AgentCount int
	// FenceBlockedAgentCount is the current number of agents that reach the packet socket but not the fence socket.
	FenceBlockedAgentCount int
	// RepairCount is how often the gateway has restored its device, its route or IP forwarding.
	RepairCount int64
	// ForwardingFailure says why no packets pass between clients and VMs. It is empty while they do.
	ForwardingFailure string
	// ExpiryFilterFailure says why the kernel does not check the expiry of packets to clients. It is empty if it does.
	ExpiryFilterFailure string           `cbor:",omitempty"`
	Pools               poolclaim.Status `cbor:",omitzero"`
	// SupersededRouteCount is the current number of VMs without a route because a recovery has superseded all their running voters.
	SupersededRouteCount int `cbor:",omitempty"`
	// BlockedRouteCount is the current number of VMs without a route because the gateway cannot call most of their running voters.
	BlockedRouteCount int `cbor:"1,keyasint,omitempty"`
}

// StatsMethod returns the Stats of a gateway.
var StatsMethod = transport.Method[struct{}, Stats]{Name: "gateway.stats", Class: linksched.ClassControl}

// Run runs a gateway until ctx ends or it has drained, when it returns nil, or until its device or socket fails.
func Run(ctx context.Context, config Config) error {
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	host, err := createHostID(config.DataDirectory, config.Name)
	if err != nil {
		logger.Error("the gateway has no lasting ID, so a removal will not cover its next start", "error", err)
	}
	if err := config.Authority.CheckRemoval(host); err != nil {
		return fmt.Errorf("%w, or delete its file %s", err, idFileName)
	}
	tunName, vmNetwork := cmp.Or(config.TUNName, DefaultTUNName), config.Authority.GetSettings().VMNetwork
	device, err := createTUN(tunName, shardCount)
	if err != nil {
		return err
	}
	defer device.close()
	path, err := configureKernelPath(device, vmNetwork, newPublicAddresses(cmp.Or(config.PublicPacketRate, DefaultPublicPacketRate)))
	if err != nil {
		return err
	}
	var filterFailure string
	if detachFilter, err := device.attachExpiryFilter(path.linkIndex); err != nil && !config.AllowsMissingExpiryFilter {
		return fmt.Errorf("install the expiry filter, which needs CAP_BPF, Linux 6.6 and no time namespace: %w; "+
			"without it, a frozen gateway can forward packets of a VM's former host, which --allow-missing-expiry-filter accepts", err)
	} else if err != nil {
		filterFailure = err.Error()
		logger.Warn("without its BPF filter, which needs CAP_BPF, a frozen gateway can pass one late packet per shard", "error", err)
	} else {
		defer detachFilter()
	}
	scheduler := linksched.New(0)
	defer scheduler.Close()
	members, err := membership.Start(membership.Config{
		Local: membership.Member{ID: host, Name: config.Name, Zone: config.Zone, Release: config.Release, Role: membership.RoleGateway, OnDemand: true, Address: config.Address},
		Seeds: config.Seeds, Authority: config.Authority, DataDirectory: config.DataDirectory, Logger: logger,
	})
	if err != nil {
		return err
	}
	defer members.Leave()
	socketConfig := tunnel.Config{Role: tunnel.RoleGateway, QueueCount: shardCount, Host: host, Address: config.Address, Authority: config.Authority, Members: members, Packing: config.Packing}
	socket, err := tunnel.Listen(socketConfig)
	if err != nil {
		return err
	}
	defer socket.Close()
	socketConfig.Role, socketConfig.QueueCount = tunnel.RoleFence, 1
	fenceSocket, err := tunnel.Listen(socketConfig)
	if err != nil {
		return err
	}
	defer fenceSocket.Close()
	peers, err := transport.New(transport.Config{
		Host: host, Address: config.Address, Authority: config.Authority,
		Scheduler: scheduler, Resolve: members.Resolve, Logger: logger,
	})
	if err != nil {
		return fmt.Errorf("start transport on %s: %w", config.Address, err)
	}
	defer peers.Close()
	versions := clusterversion.Follower{Tracker: peers.GetVersions(), Members: members, FS: vfs.Default, DataDirectory: config.DataDirectory, AdoptsBeforeSaving: true, Logger: logger}
	if err := versions.RestoreVersion(); err != nil {
		return err
	}
	members.ServeClaims(peers)
	archive := multiraft.LoadFenceArchive(multiraft.FenceArchiveConfig{
		Transport: peers, FS: vfs.Default, Directory: config.DataDirectory, Logger: logger,
		ListFenceDigests: func() map[ids.HostID]uint64 { return membership.ListFenceDigests(members) },
	})
	leases := routelease.StartClient(peers, members, archive.GetGeneration)
	defer leases.Close()
	defer members.Subscribe(leases.DiscoverAgent)()

	probes := newProbeMonitor(members, logger)
	defer members.Subscribe(probes.removeAgentIfDead)()

	f := newForwarder(device, socket, fenceSocket, leases, probes, path)
	f.guestFilter = guestfilter.New(members, config.GuestAllowed)
	names := &nameServer{Server: directory.Server{Directory: &directory.Directory{}, Upstream: config.DNSUpstream, Network: vmNetwork, AllowsResolver: f.guestFilter.AllowsResolver}}
	claimer := f.newPoolClaimer(config, peers, members, names, logger)
	getStats := func() Stats {
		stats := f.getStats()
		stats.ExpiryFilterFailure, stats.Pools = filterFailure, claimer.GetStatus()
		stats.SupersededRouteCount = f.table.CountSupersededRoutes()
		_, stats.BlockedRouteCount = leases.CountBlockedRoutes()
		for _, member := range members.ListMembers() {
			if member.Role == membership.RoleAgent {
				stats.AgentCount++
			}
		}
		return stats
	}
	StatsMethod.Handle(peers, func(context.Context, ids.HostID, struct{}) (Stats, error) { return getStats(), nil })
	if config.OnStart != nil {
		config.OnStart(getStats)
	}
	logger.Info("gateway started", "id", host, "address", config.Address, "tun", tunName, "vm_network", vmNetwork)
	workers, workerCtx := errgroup.WithContext(ctx)
	startAccessServices(workerCtx, workers, config, peers, members, f.guestFilter)
	workers.Go(func() error {
		claimer.Run(workerCtx)
		return nil
	})
	workers.Go(func() error {
		names.Directory.FollowCatalog(workerCtx, peers, members)
		return nil
	})
	workers.Go(func() error {
		names.serveNames(workerCtx, path.dnsAddress, logger)
		return nil
	})
	workers.Go(func() error {
		f.prober.runProbes(workerCtx, members, f.shards[0].writer)
		return nil
	})
	workers.Go(func() error { return versions.FollowVersion(workerCtx) })
	workers.Go(func() error {
		membership.RelayCatalogGeneration(workerCtx, members, host)
		return nil
	})
	workers.Go(func() error {
		archive.RunFenceArchive(workerCtx)
		return nil
	})
	reserveThreads()
	workers.Go(func() error { return f.workers.serveShards(workerCtx) })
	workers.Go(func() error {
		f.runRetries(workerCtx)
		return nil
	})
	workers.Go(func() error {
		path.runChecks(workerCtx, leases, logger)
		return nil
	})
	workers.Go(func() error { return f.drainOnRequest(workerCtx, config, claimer) })
	f.fences.runIdleReads(workerCtx)
	if err := workers.Wait(); ctx.Err() == nil && !errors.Is(err, errDrained) {
		return err
	}
	return nil
}
