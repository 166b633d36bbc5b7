// Package guestfilter decides which destinations outside the VM network a guest may reach.
//
// A guest cannot reach link-local, loopback, multicast or broadcast addresses. To the address of a node
// it can only reply: it may send TCP segments that open no connection, and ICMP echo replies and errors.
// The filter has no connection state, so it cannot recognize a UDP reply, and drops it.
package guestfilter

import (
	"context"
	"encoding/binary"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
)

const (
	// refreshInterval is the period at which the addresses of the local interfaces are read.
	refreshInterval = 5 * time.Second
	// addressRetention covers a node that restarts or that gossip has lost. The address may later belong to a client.
	addressRetention = 5 * time.Minute

	ipv4MinHeaderSize = 20
	tcpFlagsOffset    = 13
	tcpFlagSYN        = 0x02
	tcpFlagACK        = 0x10

	icmpEchoReply   = 0
	icmpUnreachable = 3
)

// azurePlatformAddress serves the configuration and the certificates of the calling machine, as a metadata service
// does. It also serves DNS and sends health probes, which guests keep.
var azurePlatformAddress = netip.AddrFrom4([4]byte{168, 63, 129, 16})

// Filter is safe for concurrent use.
type Filter struct {
	members membership.Directory
	allowed []netip.Prefix
	changed workqueue.Signal
	// nodes maps the address of each node to the time at which it was last seen. It is copied on write.
	nodes atomic.Pointer[map[[4]byte]time.Time]
}

// New returns a filter that protects members and the local machine, except for the destinations in allowed.
func New(members membership.Directory, allowed []netip.Prefix) *Filter {
	f := &Filter{members: members, allowed: allowed, changed: workqueue.NewSignal()}
	f.nodes.Store(&map[[4]byte]time.Time{})
	f.refreshNodes()
	return f
}

// NoteMemberChange makes FollowNodes read the members again. It does not block.
func (f *Filter) NoteMemberChange() { f.changed.Notify() }

// FollowNodes keeps the addresses of the nodes current until ctx ends.
func (f *Filter) FollowNodes(ctx context.Context) {
	for ctx.Err() == nil {
		f.refreshNodes()
		_ = workqueue.Sleep(ctx, 50*time.Millisecond) // Hundreds of members change in a wave.
		f.changed.Wait(ctx, refreshInterval)
	}
}

func (f *Filter) refreshNodes() {
	nodes, now := maps.Clone(*f.nodes.Load()), time.Now()
	for _, member := range f.members.ListMembers() {
		if address := member.Address.Addr(); address.Is4() {
			nodes[address.As4()] = now
		}
	}
	interfaceAddresses, _ := net.InterfaceAddrs() // After an error the earlier addresses stay.
	for _, address := range interfaceAddresses {
		if subnet, ok := address.(*net.IPNet); ok && subnet.IP.To4() != nil {
			local := [4]byte(subnet.IP.To4())
			nodes[local] = now
			// The kernel also delivers the broadcast address of a subnet locally.
			if ones, bits := subnet.Mask.Size(); bits-ones > 1 {
				nodes[[4]byte(binary.BigEndian.AppendUint32(nil, binary.BigEndian.Uint32(local[:])|(1<<(bits-ones)-1)))] = now
			}
		}
	}
	maps.DeleteFunc(nodes, func(_ [4]byte, seenTime time.Time) bool { return now.Sub(seenTime) > addressRetention })
	f.nodes.Store(&nodes)
}

// AllowsPacket reports whether a guest may send the IPv4 packet to the gateway's kernel.
func (f *Filter) AllowsPacket(packet []byte) bool {
	if len(packet) < ipv4MinHeaderSize {
		return false
	}
	destination := netip.AddrFrom4([4]byte(packet[16:]))
	return f.allowsDestination(destination) || destination.IsGlobalUnicast() && isReply(packet) || destination == azurePlatformAddress && IsForDNSPort(packet)
}

// AllowsResolver reports whether a guest may send DNS queries to the IPv4 address destination.
func (f *Filter) AllowsResolver(destination netip.Addr) bool {
	return f.allowsDestination(destination) || destination == azurePlatformAddress
}

// allowsDestination reports whether a guest may send any packet to destination.
func (f *Filter) allowsDestination(destination netip.Addr) bool {
	if destination.IsGlobalUnicast() && destination != azurePlatformAddress {
		if _, isNode := (*f.nodes.Load())[destination.As4()]; !isNode {
			return true
		}
	}
	return slices.ContainsFunc(f.allowed, func(prefix netip.Prefix) bool { return prefix.Contains(destination) })
}

// getPayload returns nil for a fragment, since a later one could overwrite the TCP flags (RFC 1858).
func getPayload(packet []byte) []byte {
	const fragmentMask = 0x3fff
	headerSize := int(packet[0]&0x0f) * 4
	if binary.BigEndian.Uint16(packet[6:])&fragmentMask != 0 || headerSize < ipv4MinHeaderSize || headerSize >= len(packet) {
		return nil
	}
	return packet[headerSize:]
}

// DNSPort is the only port of the gateway's DNS address that a guest may reach.
const DNSPort = 53

// IsForDNSPort reports whether packet, which has a whole IPv4 header, is TCP or UDP for DNSPort.
func IsForDNSPort(packet []byte) bool {
	payload := getPayload(packet)
	return len(payload) >= 4 && (packet[9] == unix.IPPROTO_TCP || packet[9] == unix.IPPROTO_UDP) && binary.BigEndian.Uint16(payload[2:]) == DNSPort
}

func isReply(packet []byte) bool {
	payload := getPayload(packet)
	if payload == nil {
		return false
	}
	switch packet[9] {
	case unix.IPPROTO_TCP:
		return len(payload) > tcpFlagsOffset && payload[tcpFlagsOffset]&(tcpFlagSYN|tcpFlagACK) != tcpFlagSYN
	case unix.IPPROTO_ICMP:
		return payload[0] == icmpEchoReply || payload[0] == icmpUnreachable
	}
	return false
}
