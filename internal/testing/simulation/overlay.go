package simulation

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/control/supervisor"
	"evac/internal/format/version"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/route/routelease"
)

// gateway has the real route leases, over the simulated network. Packets reach its table by a
// function call, without latency. Only guest output is simulated, since only that is fenced.
type gateway struct {
	id        ids.HostID
	client    *routelease.Client
	stopRelay context.CancelFunc

	stalePacketCount atomic.Int64
}

func (c *Cluster) startGateway() *gateway {
	id := ids.New[ids.HostID]()
	peers, err := c.network.NewTransport(id)
	c.RequireNoError(err)
	member := membership.Member{ID: id, Name: fmt.Sprintf("gateway-%d", len(c.gateways)), Role: membership.RoleGateway, Versions: version.Supported}
	if c.options.HasGatewayZones {
		member.Zone = fmt.Sprint("zone-", len(c.gateways)%c.options.ZoneCount)
	}
	directory := c.members.Join(member)
	ctx, cancel := context.WithCancel(context.Background())
	c.tasks.Go(func() { membership.RelayCatalogGeneration(ctx, directory, id) })
	archive := multiraft.LoadFenceArchive(multiraft.FenceArchiveConfig{
		Transport: peers, FS: vfs.NewMem(), Directory: "/", Logger: c.logger,
		ListFenceDigests: func() map[ids.HostID]uint64 { return membership.ListFenceDigests(directory) },
	})
	c.tasks.Go(func() { archive.RunFenceArchive(ctx) })
	g := &gateway{stopRelay: cancel, id: id, client: routelease.StartClient(peers, directory, archive.GetGeneration)}
	c.serveGatewayStats(g, peers)
	return g
}

// endpoint implements agent.Network.
type endpoint struct {
	process *process
	voucher *routelease.Voucher
	*echoPath
}

func (p *process) startEndpoint(peers *transport.Transport, groups *multiraft.Node) endpoint {
	return endpoint{process: p, echoPath: &echoPath{process: p}, voucher: routelease.StartVoucher(peers, groups, nil)}
}

func (e endpoint) Close() error {
	e.voucher.Close()
	return nil
}

func (e endpoint) IsHeartbeatOverdue(gateway ids.HostID) bool {
	return e.voucher.IsHeartbeatOverdue(gateway)
}

func (e endpoint) IsForwarding() bool { return e.process.host.isForwarding.Load() }

func (e endpoint) OpenPort(vm ids.VMID, address netip.Addr, epoch ids.Epoch) supervisor.Port {
	opened := &port{process: e.process, vm: vm, address: address, epoch: epoch, stale: make(chan struct{})}
	e.process.mu.Lock()
	defer e.process.mu.Unlock()
	e.process.ports[opened] = struct{}{}
	return opened
}

// findVM returns the VM of the open port with address and epoch.
func (p *process) findVM(address netip.Addr, epoch ids.Epoch) (ids.VMID, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for opened := range p.ports {
		if opened.address == address && opened.epoch == epoch {
			return opened.vm, nil
		}
	}
	return 0, fmt.Errorf("%s has no port for address %s and epoch %d", p.host.Name, address, epoch)
}

// port implements supervisor.Port.
type port struct {
	process      *process
	vm           ids.VMID
	address      netip.Addr
	epoch        ids.Epoch
	isDelivering atomic.Bool
	stale        chan struct{}
	staleOnce    sync.Once
}

func (p *port) SendPackets(packets [][]byte) {
	p.process.link.RecordSent(linksched.ClassGuestIO, 0, len(packets[0]))
	p.sendToGateways(func(verdict routelease.Verdict) { p.process.cluster.oracle.recordPacket(p.vm, p.epoch, verdict) })
}

func (p *port) SendPublicPackets(packets [][]byte) { p.SendPackets(packets) }

func (p *port) Deliver(func([][]byte)) {
	p.process.recordStep("Port.Deliver")
	p.isDelivering.Store(true)
	p.sendToGateways(func(routelease.Verdict) {})
}

func (p *port) sendToGateways(handleVerdict func(routelease.Verdict)) {
	c, host := p.process.cluster, p.process.id
	// A verdict and its effect are one step, as a gateway's check and write are meant to be.
	c.oracle.packetMu.Lock()
	defer c.oracle.packetMu.Unlock()
	for _, g := range c.gateways {
		if p.process.ctx.Err() != nil || !c.canDeliver(host, g.id) {
			continue
		}
		_, verdict := g.client.GetTable().ObserveOwner(p.vm, host, p.epoch)
		handleVerdict(verdict)
		if verdict == routelease.VerdictStale {
			g.stalePacketCount.Add(1)
		}
		if verdict == routelease.VerdictStale && p.isDelivering.Load() && c.canDeliver(g.id, host) {
			p.staleOnce.Do(func() { close(p.stale) })
		}
	}
}

func (p *port) Hold() { p.isDelivering.Store(false) }

// ShortenPermits, StartRevocation and RevokePermits have nothing to wait for, since no simulated packet is delayed.
func (p *port) ShortenPermits(context.Context) error { return nil }
func (p *port) StartRevocation() time.Time           { return time.Now() }
func (p *port) RevokePermits()                       {}

func (p *port) Forward(ctx context.Context, target ids.HostID, epoch ids.Epoch) error {
	p.process.recordStep("Port.Forward")
	c, host := p.process.cluster, p.process.id
	pending := slices.Clone(c.gateways)
	for start := time.Now(); len(pending) > 0 && time.Since(start) < routelease.LeaseDuration; {
		if err := workqueue.Sleep(ctx, time.Millisecond+time.Since(start)/4); err != nil {
			return err
		}
		pending = slices.DeleteFunc(pending, func(g *gateway) bool {
			if p.process.ctx.Err() != nil || !c.canDeliver(host, g.id) {
				return false
			}
			g.client.GetTable().ObserveOwner(p.vm, target, epoch)
			return c.canDeliver(g.id, host)
		})
	}
	return nil
}

func (p *port) Stale() <-chan struct{} { return p.stale }

func (p *port) Close() {
	p.Hold()
	p.process.mu.Lock()
	defer p.process.mu.Unlock()
	delete(p.process.ports, p)
}
