// Package overlay connects the guests of one agent to the gateways. Package tunnel describes the
// wire format and package routelease the fencing.
//
// A Port is one instance's attachment. It holds, delivers or forwards its input, so that a cutover
// loses no packet:
//
//	target: OpenPort (holding)                                              Deliver: flush, announce
//	source: ShortenPermits, Hold ... pause, RevokePermits ... handoff ... Forward: flush to the target, redirect gateways
//
// A gateway passes a port's output only while it has a permit of that port, which expires at a time on the
// gateway's clock. RevokePermits waits until each permit is acknowledged as void or has expired, so no gateway passes
// a packet of the source once the target runs, whatever was lost or delayed. The expiry is computed from a
// lower bound of that clock, and the wait from an upper bound of its lifetime.
//
// A gateway acknowledges a redirect behind the last packet that it sent to the source, so Forward
// ends after one round trip. It does not wait long for a slow gateway, for which the port keeps forwarding.
//
// Guest output returns through the gateway from which its flow's input last arrived, while that
// gateway's heartbeats arrive and report it ready, and it answers pings about as fast as the others. Other
// flows are spread by rendezvous hashing over such gateways: those that serve the VM's address pool if there are any,
// or else those of this host's zone. A gateway that alone serves the pool is used even if it is slow.
//
// # Limits
//
//   - A gateway that does not answer delays a move's pause by about 0.4 s, and prolongs it by up to 84 ms plus a round trip.
//   - An agent delays moves and stops for its first 3.15 s, until the permits of its previous process have expired.
//   - A source forwards for a slow gateway for up to 6 s, and its host is released only afterwards. Clients retransmit what
//     that gateway sends there later, or after a deadline.
//   - A packet between VMs can be delayed after any check. The receiver's host drops it if the packets of the sender's new
//     owner have arrived first, unless its agent has restarted in between.
package overlay

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/poller"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

// TakeoverDelay is how long a forced takeover waits between committing addressrecord.SetOwner, or the
// Suspend before it, and starting the new instance.
const TakeoverDelay = routelease.TakeoverDelay

// pingPeriodSeconds is how long after its guests' last output an agent pings the gateways.
const pingPeriodSeconds = 2

// Config configures Start.
type Config struct {
	// Address is the node address; the overlay adds tunnel.PortOffset.
	Address   netip.AddrPort
	Authority *pki.Authority
	Transport *transport.Transport
	Groups    *multiraft.Node
	Members   membership.Directory
	// Poller serves the socket. If it is nil, the endpoint has one of its own.
	Poller  *poller.Poller
	Packing tunnel.Packing
}

// Stats counts events since Start.
type Stats struct {
	// HoldOverflowPackets were dropped because a port's hold queue was full.
	HoldOverflowPackets int64
	// UnroutablePackets were dropped for lack of a port or a gateway.
	UnroutablePackets int64
	// InvalidPackets are guest output that was malformed or had another source address.
	InvalidPackets int64
	// InvalidDatagrams were malformed, replayed or not authentic.
	InvalidDatagrams int64
	SendFailures     int64
}

// Endpoint is an agent's end of the overlay.
type Endpoint struct {
	socket *tunnel.Socket
	writer *tunnel.Writer
	// stopPolling returns when no handler of the endpoint runs.
	stopPolling func()
	voucher     *routelease.Voucher
	// inheritedPermitExpiry is when the permits of a previous agent process have expired.
	inheritedPermitExpiry time.Time
	gateways              gatewaySet
	flows                 flowCache
	// ctx ends with Close, and with it the goroutines in redirects.
	ctx       context.Context
	cancel    context.CancelFunc
	redirects sync.WaitGroup
	// lastOutputTime is in Unix seconds.
	lastOutputTime atomic.Int64
	echoHandler    atomic.Pointer[func(ids.HostID, []byte)]

	holdOverflowCount, unroutableCount, invalidPacketCount atomic.Int64

	mu sync.RWMutex
	// ports holds the open ports of each VM in order of epoch.
	ports map[ids.VMID][]*Port
}

// Start binds the overlay socket and starts vouching for the local address-group replicas.
func Start(config Config) (*Endpoint, error) {
	socket, err := tunnel.Listen(tunnel.Config{
		Host: config.Transport.GetHost(), Address: config.Address, Authority: config.Authority,
		Members: config.Members, Scheduler: config.Transport.GetScheduler(), Packing: config.Packing,
	})
	if err != nil {
		return nil, err
	}
	e := &Endpoint{
		socket: socket, writer: socket.GetWriter(0), ports: make(map[ids.VMID][]*Port),
		inheritedPermitExpiry: time.Now().Add(addClockMargin(tunnel.MaxPermitLifetime)),
	}
	if err := e.startPolling(config.Poller, config.Transport.GetScheduler()); err != nil {
		_ = socket.Close()
		return nil, err
	}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.voucher = routelease.StartVoucher(config.Transport, config.Groups, func(gateway ids.HostID, state routelease.GatewayState, pools addresspool.Ranges) {
		// A new gateway can reach this host before gossip has spread its address.
		member, ok := config.Members.GetMember(gateway)
		if !ok {
			return
		}
		local, _ := config.Members.GetMember(config.Transport.GetHost())
		isAnnouncementDue, isProbeDue := e.gateways.recordHeartbeat(gateway, state, member.Zone == local.Zone, pools)
		if isAnnouncementDue {
			e.announcePorts(gateway)
		}
		if isProbeDue {
			e.writer.SendFence([]ids.HostID{gateway}, tunnel.Record{Kind: tunnel.KindProbe})
		}
	})
	return e, nil
}

func (e *Endpoint) startPolling(shared *poller.Poller, link *linksched.Scheduler) (err error) {
	var stops []func()
	e.stopPolling = func() {
		for _, stop := range stops {
			stop()
		}
	}
	if shared == nil {
		if shared, err = poller.Start(); err != nil {
			return err
		}
		stops = append(stops, shared.Close)
	}
	receiver := e.socket.NewReceiver(0)
	input := &inputBatch{endpoint: e, indexes: map[ids.VMID]int{}}
	meter := &inputMeter{link: link, writer: e.writer}
	handleBatch := func(messages []tunnel.Message) {
		startTime := time.Now()
		meter.chargePackets(messages)
		if isInterleaved := input.handleMessages(messages); isInterleaved {
			receiver.PostponePackets(getInputInterval(e.socket.GetInterval()) - time.Since(startTime))
		}
	}
	for descriptor, handle := range map[int]func(){
		receiver.GetDescriptor(): func() { receiver.ReceiveBatch(handleBatch) }, e.writer.GetTimerDescriptor(): e.writer.HandleTimer,
		receiver.GetTimerDescriptor(): func() { receiver.HandleTimer(handleBatch) },
	} {
		unwatch, err := shared.Watch(descriptor, func() bool {
			handle()
			return true
		})
		if err != nil {
			e.stopPolling()
			return err
		}
		stops = append(stops, unwatch)
	}
	return nil
}

// Close closes all ports and the socket.
func (e *Endpoint) Close() error {
	e.voucher.Close()
	e.cancel()
	e.stopPolling()
	e.writer.FlushAll()
	err := e.socket.Close()
	for _, port := range e.listPorts() {
		port.Close()
	}
	e.redirects.Wait()
	return err
}

// IsForwarding reports whether a gateway may still send the packets of a VM that has left to this host.
func (e *Endpoint) IsForwarding() bool {
	return slices.ContainsFunc(e.listPorts(), func(port *Port) bool {
		port.mu.Lock()
		defer port.mu.Unlock()
		return port.redirectCount > 0
	})
}

// GetStats returns the current counters.
func (e *Endpoint) GetStats() Stats {
	return Stats{
		HoldOverflowPackets: e.holdOverflowCount.Load(),
		UnroutablePackets:   e.unroutableCount.Load(),
		InvalidPackets:      e.invalidPacketCount.Load(),
		InvalidDatagrams:    e.socket.GetInvalidDatagramCount(),
		SendFailures:        e.socket.GetSendFailureCount(),
	}
}

// IsHeartbeatOverdue is that of the host's routelease.Voucher.
func (e *Endpoint) IsHeartbeatOverdue(gateway ids.HostID) bool {
	return e.voucher.IsHeartbeatOverdue(gateway)
}

// SendEcho asks gateway to return payload, on the path that guest packets take.
func (e *Endpoint) SendEcho(gateway ids.HostID, payload []byte) {
	e.writer.AppendControl(gateway, tunnel.Record{Kind: tunnel.KindEcho, Payload: payload})
	e.writer.Flush()
}

// HandleEchoes sets the receiver of the payloads that gateways return. It must not block or retain them.
func (e *Endpoint) HandleEchoes(handler func(gateway ids.HostID, payload []byte)) {
	e.echoHandler.Store(&handler)
}

// OpenPort returns a port that holds its input and is not announced. Ports of one VM with different
// epochs may coexist.
func (e *Endpoint) OpenPort(vm ids.VMID, address netip.Addr, epoch ids.Epoch) *Port {
	port := &Port{
		endpoint: e, vm: vm, address: address, epoch: epoch,
		stale: make(chan struct{}), redirectAcknowledged: make(chan struct{}, 1),
		permits: permitIssuer{acknowledged: make(chan struct{}, 1), sequence: uint64(time.Now().UnixNano())},
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	ports := append([]*Port{port}, e.ports[vm]...)
	slices.SortStableFunc(ports, func(a, b *Port) int { return cmp.Compare(a.epoch, b.epoch) })
	e.ports[vm] = ports
	return port
}

// removePort, like OpenPort, replaces the slice, because getPorts hands it out.
func (e *Endpoint) removePort(port *Port) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.ports[port.vm] = slices.DeleteFunc(slices.Clone(e.ports[port.vm]), func(other *Port) bool { return other == port })
	if len(e.ports[port.vm]) == 0 {
		delete(e.ports, port.vm)
	}
}

func (e *Endpoint) getPorts(vm ids.VMID) []*Port {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return e.ports[vm]
}

func (e *Endpoint) listPorts() []*Port {
	e.mu.RLock()
	defer e.mu.RUnlock()
	all := make([]*Port, 0, len(e.ports))
	for _, ports := range e.ports {
		all = append(all, ports...)
	}
	return all
}

// announcePorts repeats the announcements. That corrects a gateway which is ahead of the address
// group after a restart, and makes an idle stale owner receive KindStale. One datagram carries
// them all, and a ping unless the guests are idle.
func (e *Endpoint) announcePorts(gateway ids.HostID) {
	defer e.writer.Flush()
	if time.Now().Unix()-e.lastOutputTime.Load() <= pingPeriodSeconds {
		e.writer.AppendControl(gateway, tunnel.Record{Kind: tunnel.KindPing, Epoch: e.gateways.startPing(gateway)})
	}
	for _, port := range e.listPorts() {
		if port.isDelivering() {
			e.writer.AppendControl(gateway, port.buildAnnouncement())
		}
	}
}
