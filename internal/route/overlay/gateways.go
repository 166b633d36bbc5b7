package overlay

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

const (
	// gatewayTimeout is the silence after which flows leave a gateway. Moving a flow costs nothing,
	// so one late heartbeat suffices.
	gatewayTimeout = routelease.HeartbeatInterval * 8 / 5
	// gatewayRetention is how long a silent gateway is remembered.
	gatewayRetention = routelease.ContactRetention
	// announcementInterval is the minimum time between periodic announcements to one gateway.
	announcementInterval = routelease.HeartbeatInterval * 3 / 2
	// probeInterval is the minimum time between two tunnel.KindProbe records to one gateway.
	probeInterval = 5 * time.Second
	// A gateway is slow if a ping takes slowGatewayMargin longer than twice the fastest gateway's. It is then
	// avoided for slowGatewayDuration, so that flows do not return as soon as their absence has relieved it.
	slowGatewayMargin   = 25 * time.Millisecond
	slowGatewayDuration = 2 * time.Second
)

type gatewayContact struct {
	id                                         ids.HostID
	lastHeartbeat, lastAnnouncement, lastProbe time.Time
	state                                      routelease.GatewayState
	isInLocalZone                              bool
	pools                                      addresspool.Ranges
	// pingTime is the send time of the unanswered ping, or zero. roundTrip is that of the last answered one.
	pingTime, slowUntil time.Time
	roundTrip           time.Duration
	// answerDelays holds the round trips of the latest answered pings, or zeros.
	answerDelays [3]time.Duration
	pingNumber   ids.Epoch
	clockSample  clockSample
}

// getAffinity is higher for a gateway that the output of address should prefer.
func (c *gatewayContact) getAffinity(address netip.Addr) (affinity int) {
	if c.pools.Contains(address) {
		affinity += 2
	}
	if c.isInLocalZone {
		affinity++
	}
	return affinity
}

// getPathDelay returns the round trip to the gateway without its occasional stalls, or zero if that is unknown.
func (c *gatewayContact) getPathDelay() (delay time.Duration) {
	for _, sample := range c.answerDelays {
		if sample > 0 && (delay == 0 || sample < delay) {
			delay = sample
		}
	}
	return delay
}

// gatewaySet tracks which gateways are alive. Its methods are safe for concurrent use.
type gatewaySet struct {
	mu       sync.RWMutex
	contacts []gatewayContact
}

// recordHeartbeat reports whether the gateway is due for announcements, and for a probe.
func (s *gatewaySet) recordHeartbeat(gateway ids.HostID, state routelease.GatewayState, isInLocalZone bool, pools addresspool.Ranges) (isAnnouncementDue, isProbeDue bool) {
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
	current.lastHeartbeat, current.isInLocalZone, current.pools = now, isInLocalZone, pools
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

// startPing returns the number of a new ping to gateway. A previous one that is still unanswered counts
// with its time so far.
func (s *gatewaySet) startPing(gateway ids.HostID) (number ids.Epoch) {
	s.updateContact(gateway, func(contact *gatewayContact) {
		s.finishPingLocked(contact)
		contact.pingNumber++
		contact.pingTime, number = time.Now(), contact.pingNumber
	})
	return number
}

func (s *gatewaySet) recordPingReply(gateway ids.HostID, number ids.Epoch) {
	s.updateContact(gateway, func(contact *gatewayContact) {
		if number == contact.pingNumber && !contact.pingTime.IsZero() {
			s.finishPingLocked(contact)
			copy(contact.answerDelays[1:], contact.answerDelays[:])
			contact.answerDelays[0] = contact.roundTrip
		}
	})
}

func (s *gatewaySet) updateContact(gateway ids.HostID, update func(*gatewayContact)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if index := slices.IndexFunc(s.contacts, func(contact gatewayContact) bool { return contact.id == gateway }); index >= 0 {
		update(&s.contacts[index])
	}
}

func (s *gatewaySet) finishPingLocked(contact *gatewayContact) {
	if contact.pingTime.IsZero() {
		return
	}
	contact.roundTrip, contact.pingTime = time.Since(contact.pingTime), time.Time{}
	for _, other := range s.contacts {
		// A stall of this host delays the pings to all gateways, and makes none of them slow.
		roundTrip := other.roundTrip
		if !other.pingTime.IsZero() {
			roundTrip = max(roundTrip, time.Since(other.pingTime))
		}
		if other.roundTrip > 0 && contact.roundTrip > 2*roundTrip+slowGatewayMargin {
			contact.slowUntil = time.Now().Add(slowGatewayDuration)
		}
	}
}

// isOnlyEntryLocked reports whether the network routes address to slow, and to no gateway that is ready and fast. The input
// of address then waits for slow anyway, and output through others would spread the overload and fill fewer datagrams.
func (s *gatewaySet) isOnlyEntryLocked(slow *gatewayContact, address netip.Addr, now time.Time) bool {
	return slow.pools.Contains(address) && !slices.ContainsFunc(s.contacts, func(other gatewayContact) bool {
		return other.state == routelease.GatewayReady && !now.Before(other.slowUntil) && now.Sub(other.lastHeartbeat) < gatewayTimeout && other.pools.Contains(address)
	})
}

// appendUsable appends the gateways for guest output: the live ones with the best state, without the
// slow ones unless acceptsSlow is set, they are the only entry of address, or no others remain. If all are silent, as after a
// local freeze, it appends the one that was heard last. The first preferredCount of them have the highest affinity to address.
func (s *gatewaySet) appendUsable(gateways []ids.HostID, address netip.Addr, acceptsSlow bool) (usable []ids.HostID, preferredCount int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	now, initialCount, bestRank, bestAffinity := time.Now(), len(gateways), math.MaxInt, 0
	for i := range s.contacts {
		contact := &s.contacts[i]
		rank := 2 * int(contact.state)
		if now.Before(contact.slowUntil) && !acceptsSlow && !s.isOnlyEntryLocked(contact, address, now) {
			rank++
		}
		if rank > bestRank || i < len(s.contacts)-1 && now.Sub(contact.lastHeartbeat) >= gatewayTimeout {
			continue
		}
		if rank < bestRank {
			gateways, bestRank, bestAffinity, preferredCount = gateways[:initialCount], rank, 0, 0
		}
		affinity := contact.getAffinity(address)
		if affinity > bestAffinity {
			bestAffinity, preferredCount = affinity, 0
		}
		if affinity == bestAffinity {
			gateways = slices.Insert(gateways, initialCount+preferredCount, contact.id)
			preferredCount++
		} else {
			gateways = append(gateways, contact.id)
		}
	}
	return gateways, preferredCount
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
		// A store would take the cache line from the goroutines that send.
		if slot := &c[flow%uint64(len(c))]; slot.Load() != flow^uint64(sender) {
			slot.Store(flow ^ uint64(sender))
		}
	}
}

// selectReturnGateway returns the flow's latest sender if it is one of gateways, and otherwise
// the result of selectGateway among the first preferredCount.
func (c *flowCache) selectReturnGateway(gateways []ids.HostID, preferredCount int, packet []byte) ids.HostID {
	flow := hashFlow(packet)
	if sender := ids.HostID(c[flow%uint64(len(c))].Load() ^ flow); slices.Contains(gateways, sender) {
		return sender
	}
	return selectGateway(gateways[:preferredCount], packet)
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
