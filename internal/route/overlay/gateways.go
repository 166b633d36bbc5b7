package overlay

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

const (
	// gatewayTimeout is the silence after which flows leave a gateway. Moving a flow costs nothing,
	// so one late heartbeat suffices.
	gatewayTimeout = routelease.HeartbeatInterval * 8 / 5
	// gatewayRetention is how long a silent gateway is remembered.
	gatewayRetention = 10 * routelease.LeaseDuration
	// announcementInterval is the minimum time between periodic announcements to one gateway.
	announcementInterval = routelease.HeartbeatInterval * 3 / 2
	// probeInterval is the minimum time between two tunnel.KindProbe records to one gateway.
	probeInterval = 5 * time.Second
)

type gatewayContact struct {
	id                                         ids.HostID
	lastHeartbeat, lastAnnouncement, lastProbe time.Time
	state                                      routelease.GatewayState
}

// gatewaySet tracks which gateways are alive. Its methods are safe for concurrent use.
type gatewaySet struct {
	mu       sync.RWMutex
	contacts []gatewayContact
}

// recordHeartbeat reports whether the gateway is due for announcements, and for a probe.
func (s *gatewaySet) recordHeartbeat(gateway ids.HostID, state routelease.GatewayState) (isAnnouncementDue, isProbeDue bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	current := gatewayContact{id: gateway}
	others := s.contacts[:0]
	for _, contact := range s.contacts {
		if contact.id == gateway {
			current = contact
		} else if now.Sub(contact.lastHeartbeat) < gatewayRetention {
			others = append(others, contact)
		}
	}
	current.lastHeartbeat = now
	// An earlier heartbeat can arrive after the announcement of the stop.
	if current.state != routelease.GatewayStopping {
		current.state = state
	}
	if isAnnouncementDue = now.Sub(current.lastAnnouncement) >= announcementInterval; isAnnouncementDue {
		current.lastAnnouncement = now
	}
	if isProbeDue = now.Sub(current.lastProbe) >= probeInterval; isProbeDue {
		current.lastProbe = now
	}
	s.contacts = append(others, current)
	return isAnnouncementDue, isProbeDue
}

// appendHeardWithin appends the gateways whose latest heartbeat is younger than maxAge.
func (s *gatewaySet) appendHeardWithin(gateways []ids.HostID, maxAge time.Duration) []ids.HostID {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, contact := range s.contacts {
		if time.Since(contact.lastHeartbeat) < maxAge {
			gateways = append(gateways, contact.id)
		}
	}
	return gateways
}

// appendUsable appends the gateways for guest output: the live ones with the best state. If all are
// silent, as after a local freeze, it appends the one that was heard last.
func (s *gatewaySet) appendUsable(gateways []ids.HostID) []ids.HostID {
	s.mu.RLock()
	defer s.mu.RUnlock()
	now, initialCount, bestState := time.Now(), len(gateways), routelease.GatewayState(math.MaxUint8)
	for i, contact := range s.contacts {
		if contact.state > bestState || i < len(s.contacts)-1 && now.Sub(contact.lastHeartbeat) >= gatewayTimeout {
			continue
		}
		if contact.state < bestState {
			gateways, bestState = gateways[:initialCount], contact.state
		}
		gateways = append(gateways, contact.id)
	}
	return gateways
}

// hashFlow identifies the flow of a valid IPv4 packet. Both directions have the same hash.
func hashFlow(packet []byte) uint64 {
	source, destination := uint64(binary.LittleEndian.Uint32(packet[12:])), uint64(binary.LittleEndian.Uint32(packet[16:]))
	headerLength := int(packet[0]&0x0f) * 4
	isFragment := binary.BigEndian.Uint16(packet[6:])&0x3fff != 0
	const protocolTCP, protocolUDP = 6, 17
	if (packet[9] == protocolTCP || packet[9] == protocolUDP) && !isFragment && len(packet) >= headerLength+4 {
		source |= uint64(binary.LittleEndian.Uint16(packet[headerLength:])) << 32
		destination |= uint64(binary.LittleEndian.Uint16(packet[headerLength+2:])) << 32
	}
	return mixBits(mixBits(source) + mixBits(destination))
}

// flowCache remembers the sender of each flow's latest input, so that replies return through the
// same gateway. It is direct-mapped. A slot holds the sender XOR the flow's hash, so the entry of
// another flow decodes to an ID that is no gateway's. Its methods are safe for concurrent use.
type flowCache [1 << 15]atomic.Uint64

// recordInput ignores a packet that is not IPv4.
func (c *flowCache) recordInput(sender ids.HostID, packet []byte) {
	if _, _, ok := tunnel.ParseAddresses(packet); ok {
		flow := hashFlow(packet)
		c[flow%uint64(len(c))].Store(flow ^ uint64(sender))
	}
}

// selectReturnGateway returns the flow's latest sender if it is one of gateways, and otherwise
// the result of selectGateway.
func (c *flowCache) selectReturnGateway(gateways []ids.HostID, packet []byte) ids.HostID {
	flow := hashFlow(packet)
	if sender := ids.HostID(c[flow%uint64(len(c))].Load() ^ flow); slices.Contains(gateways, sender) {
		return sender
	}
	return selectGateway(gateways, packet)
}

// selectGateway picks a gateway for a valid IPv4 packet by rendezvous hashing, so the loss of one
// gateway moves no flow of another.
func selectGateway(gateways []ids.HostID, packet []byte) ids.HostID {
	flow := hashFlow(packet)
	var selected ids.HostID
	var highestScore uint64
	for _, gateway := range gateways {
		if score := mixBits(flow ^ uint64(gateway)); score >= highestScore {
			selected, highestScore = gateway, score
		}
	}
	return selected
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
