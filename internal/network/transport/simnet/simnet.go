// Package simnet is an in-memory network for tests, with seeded latency, partitions and crashes.
// It works inside and outside of testing/synctest bubbles and has no goroutines.
//
// Connections behave like those of transport.SystemNetwork. A partition delays their data, and a
// connection survives one that heals in time. If either direction is blocked, a connection fails
// after unacknowledgedTimeout when it has written data, and otherwise after keepAliveTimeout.
// Datagrams are dropped by partitions and reordered by latency. Bandwidth is unlimited unless a
// transport has a paced scheduler, or its host has a Slowdown.
package simnet

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

const (
	unacknowledgedTimeout = 2 * time.Second
	keepAliveTimeout      = 4 * time.Second
	synRetryInterval      = 250 * time.Millisecond
	nodePort              = 7400
)

// Network is safe for concurrent use.
type Network struct {
	// mu guards the Network and all of its endpoints, connections and sockets.
	mu                     sync.Mutex
	random                 *rand.Rand
	minLatency, maxLatency time.Duration
	authority              *pki.Authority
	addresses              map[ids.HostID]netip.AddrPort
	endpoints              map[netip.AddrPort]*endpoint
	blocked                map[[2]ids.HostID]bool
	// sizeLimits holds the limits of SetSizeLimit.
	sizeLimits   map[[2]ids.HostID]int
	isolated     map[ids.HostID]bool
	disconnected map[ids.HostID]bool
	// blockedSegments holds the directions of BlockConnectionsBetween, and exhausted the hosts of ExhaustDescriptors.
	blockedSegments map[[2]ids.HostID]bool
	exhausted       map[ids.HostID]bool
	slowdowns       map[ids.HostID]Slowdown
	meters          map[ids.HostID]datagramMeter
	queues          map[ids.HostID]linkQueue
	// mtu is zero for the transport's default.
	mtu         int
	connections map[*connection]struct{}
	transports  []*transport.Transport
}

// New returns a network whose one-way latency is between 100 and 500 microseconds.
func New(seed uint64) *Network { return NewWithGroupSize(seed, 3) }

// NewWithGroupSize is New with the given pki.Settings.GroupSize.
func NewWithGroupSize(seed uint64, groupSize int) *Network {
	authority, err := pki.CreateAuthority(pki.Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/16"), GroupSize: groupSize, AcceptsDiskRisk: true})
	if err != nil {
		panic(err) // The certificate template is constant.
	}
	return &Network{
		random:          rand.New(rand.NewPCG(seed, 0)),
		minLatency:      100 * time.Microsecond,
		maxLatency:      500 * time.Microsecond,
		authority:       authority,
		addresses:       map[ids.HostID]netip.AddrPort{},
		endpoints:       map[netip.AddrPort]*endpoint{},
		blocked:         map[[2]ids.HostID]bool{},
		sizeLimits:      map[[2]ids.HostID]int{},
		isolated:        map[ids.HostID]bool{},
		disconnected:    map[ids.HostID]bool{},
		blockedSegments: map[[2]ids.HostID]bool{},
		exhausted:       map[ids.HostID]bool{},
		slowdowns:       map[ids.HostID]Slowdown{},
		meters:          map[ids.HostID]datagramMeter{},
		queues:          map[ids.HostID]linkQueue{},
		connections:     map[*connection]struct{}{},
	}
}

// GetAuthority returns the Authority that all transports of the network share.
func (n *Network) GetAuthority() *pki.Authority { return n.authority }

// NewTransport starts an unpaced transport for host. A previous transport of host is crashed.
func (n *Network) NewTransport(host ids.HostID, configure ...func(*transport.Config)) (*transport.Transport, error) {
	return n.NewPacedTransport(host, linksched.New(0), configure...)
}

// NewPacedTransport is NewTransport with a scheduler, which the caller closes.
func (n *Network) NewPacedTransport(host ids.HostID, scheduler *linksched.Scheduler, configure ...func(*transport.Config)) (*transport.Transport, error) {
	n.Crash(host)
	n.mu.Lock()
	address, ok := n.addresses[host]
	if !ok {
		index := len(n.addresses) + 1
		address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), nodePort)
		n.addresses[host] = address
	}
	e := &endpoint{network: n, host: host, address: address, connections: map[*connection]struct{}{}}
	n.endpoints[address] = e
	n.mu.Unlock()
	config := transport.Config{
		Host: host, Address: address, Network: e, Authority: n.authority, Scheduler: scheduler, Resolve: n.Resolve,
	}
	for _, changeConfig := range configure {
		changeConfig(&config)
	}
	t, err := transport.New(config)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.transports = append(n.transports, t)
	return t, nil
}

// Resolve returns the address of a host that has or had a transport.
func (n *Network) Resolve(host ids.HostID) (netip.AddrPort, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	address, ok := n.addresses[host]
	return address, ok
}

// Close closes every transport that the network created, including crashed ones.
func (n *Network) Close() {
	n.mu.Lock()
	transports := n.transports
	n.transports = nil
	n.mu.Unlock()
	for _, t := range transports {
		t.Close()
	}
}

// SetBlocked blocks or unblocks the packets of one direction.
func (n *Network) SetBlocked(from, to ids.HostID, blocked bool) {
	n.changeTopology(func() { n.blocked[[2]ids.HostID{from, to}] = blocked })
}

// SetSizeLimit makes one direction drop each datagram and each write of more than limitBytes, as a path
// with a wrong MTU does. Such a write blocks its connection.
func (n *Network) SetSizeLimit(from, to ids.HostID, limitBytes int) {
	n.changeTopology(func() { n.sizeLimits[[2]ids.HostID{from, to}] = limitBytes })
}

// ExceedsSizeLimit reports whether SetSizeLimit drops a packet of sizeBytes.
func (n *Network) ExceedsSizeLimit(from, to ids.HostID, sizeBytes int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.exceedsSizeLimitLocked(from, to, sizeBytes)
}

func (n *Network) exceedsSizeLimitLocked(from, to ids.HostID, sizeBytes int) bool {
	limitBytes, ok := n.sizeLimits[[2]ids.HostID{from, to}]
	return ok && sizeBytes > limitBytes
}

// BlockConnections is Isolate for the connections of host. Its datagrams still pass.
func (n *Network) BlockConnections(host ids.HostID) {
	n.changeTopology(func() { n.disconnected[host] = true })
}

// BlockConnectionsBetween blocks the connections between two hosts until Heal. Their datagrams still pass.
func (n *Network) BlockConnectionsBetween(first, second ids.HostID) {
	n.changeTopology(func() {
		n.blockedSegments[[2]ids.HostID{first, second}], n.blockedSegments[[2]ids.HostID{second, first}] = true, true
	})
}

// ExhaustDescriptors lets host neither open nor accept a connection until Heal. Those that it has keep working.
func (n *Network) ExhaustDescriptors(host ids.HostID) {
	n.changeTopology(func() { n.exhausted[host] = true })
}

// Isolate blocks all packets from and to host until Heal.
func (n *Network) Isolate(host ids.HostID) { n.changeTopology(func() { n.isolated[host] = true }) }

// EndIsolation undoes Isolate.
func (n *Network) EndIsolation(host ids.HostID) {
	n.changeTopology(func() { delete(n.isolated, host) })
}

// Heal undoes SetBlocked, SetSizeLimit, SetSlowdown, BlockConnections, BlockConnectionsBetween, ExhaustDescriptors and Isolate.
// Crashed transports stay crashed.
func (n *Network) Heal() {
	n.changeTopology(func() {
		clear(n.blocked)
		clear(n.sizeLimits)
		clear(n.isolated)
		clear(n.disconnected)
		clear(n.blockedSegments)
		clear(n.exhausted)
		clear(n.slowdowns)
	})
}

// Crash silently and permanently stops the traffic of the current transport of host. The transport
// must still be closed.
func (n *Network) Crash(host ids.HostID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if e := n.endpoints[n.addresses[host]]; e != nil {
		e.crashed = true
		for c := range e.connections {
			c.updateLocked()
		}
	}
}

// SetMTU sets the MTU that the interfaces of later transports report.
func (n *Network) SetMTU(mtu int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.mtu = mtu
}

// SetLatency sets the range of the one-way latency of later packets.
func (n *Network) SetLatency(minLatency, maxLatency time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.minLatency, n.maxLatency = minLatency, max(minLatency, maxLatency)
}

func (n *Network) changeTopology(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	for c := range n.connections {
		c.updateLocked()
	}
}

func (n *Network) canDeliverLocked(from, to *endpoint) bool {
	return to != nil && !from.crashed && !to.crashed && !n.isolated[from.host] && !n.isolated[to.host] &&
		!n.blocked[[2]ids.HostID{from.host, to.host}]
}

func (n *Network) canExchangeLocked(first, second *endpoint) bool {
	return n.canDeliverSegmentLocked(first, second) && n.canDeliverSegmentLocked(second, first)
}

func (n *Network) canDeliverSegmentLocked(from, to *endpoint) bool {
	return n.canDeliverLocked(from, to) && !n.disconnected[from.host] && !n.disconnected[to.host] && !n.blockedSegments[[2]ids.HostID{from.host, to.host}]
}

func (n *Network) drawLatencyLocked() time.Duration {
	return n.minLatency + time.Duration(n.random.Int64N(int64(n.maxLatency-n.minLatency)+1))
}

// scheduleAction runs action with n.mu held after delay.
func (n *Network) scheduleAction(delay time.Duration, action func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		action()
	})
}
