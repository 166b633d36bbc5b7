// Package cost measures what clouds bill: traffic between zones, and the requests and the size of the
// object store. Each agent counts from its start. Prices are the caller's.
package cost

import (
	"context"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// Purpose is why bytes cross a link. The values are part of the API and of the metrics.
type Purpose string

// PurposeDiskIO is the replication of guests' writes, and their reads. PurposeGateway is their packets.
const (
	PurposeRepair    Purpose = "repair"
	PurposeStandby   Purpose = "standby"
	PurposeMigration Purpose = "migration"
	PurposeControl   Purpose = "control"
	PurposeDiskIO    Purpose = "disk_io"
	PurposeGateway   Purpose = "gateway"
)

// UnknownZone is that of a peer that died more than a day before the first reading. It is no valid zone name.
const UnknownZone = "(unknown)"

var classPurposes = [linksched.ClassCount]Purpose{
	linksched.ClassControl: PurposeControl, linksched.ClassGuestIO: PurposeDiskIO, linksched.ClassUrgentRepair: PurposeRepair,
	linksched.ClassMigration: PurposeMigration, linksched.ClassRepair: PurposeRepair, linksched.ClassStandby: PurposeStandby,
}

var readingMethod = transport.Method[struct{}, Reading]{Name: "cost.reading", Class: linksched.ClassControl}

// Route is a purpose and the zone of the peers. It is empty for gateways that state none.
type Route struct {
	Purpose  Purpose `cbor:"1,keyasint"`
	PeerZone string  `cbor:"2,keyasint,omitempty"`
}

// Traffic holds the wire bytes of one route. Only bulk transfers are attributed by their receiver.
type Traffic struct {
	Route         Route `cbor:"1,keyasint"`
	SentBytes     int64 `cbor:"2,keyasint,omitempty"`
	ReceivedBytes int64 `cbor:"3,keyasint,omitempty"`
}

// Reading holds the totals of one agent.
type Reading struct {
	Zone    string        `cbor:"1,keyasint"`
	Uptime  time.Duration `cbor:"2,keyasint"`
	Traffic []Traffic     `cbor:"3,keyasint,omitempty"`
	// ReceivedGuestBytes is the disk I/O and the packets of guests, from all peers.
	ReceivedGuestBytes int64 `cbor:"4,keyasint,omitempty"`
	// StoreBytes is indexed by linksched.Direction, and RequestCounts by objectstore.Operation.
	StoreBytes    [2]int64                          `cbor:"5,keyasint"`
	RequestCounts [objectstore.OperationCount]int64 `cbor:"6,keyasint"`
}

// Meter attributes the counters of a host's link. It is safe for concurrent use.
type Meter struct {
	transport *transport.Transport
	members   membership.Directory
	objects   *objectstore.Follower
	startTime time.Time

	// mu guards peers, which outlives the entries of members so that no total decreases.
	mu    sync.Mutex
	peers map[ids.HostID]membership.Member
}

// NewMeter returns a meter that also answers the meters of other agents.
func NewMeter(t *transport.Transport, members membership.Directory, objects *objectstore.Follower) *Meter {
	m := &Meter{transport: t, members: members, objects: objects, startTime: time.Now(), peers: map[ids.HostID]membership.Member{}}
	readingMethod.Handle(t, func(context.Context, ids.HostID, struct{}) (Reading, error) { return m.GetReading(), nil })
	return m
}

func (m *Meter) getRoute(host ids.HostID, class linksched.Class) Route {
	m.mu.Lock()
	defer m.mu.Unlock()
	peer, isKnown := m.peers[host]
	if !isKnown {
		if peer, isKnown = m.members.GetMember(host); !isKnown {
			return Route{classPurposes[class], UnknownZone}
		}
		m.peers[host] = membership.Member{Zone: peer.Zone, Role: peer.Role}
	}
	if peer.Role != membership.RoleAgent && class == linksched.ClassGuestIO {
		return Route{PurposeGateway, peer.Zone}
	}
	return Route{classPurposes[class], peer.Zone}
}

// GetReading returns the local totals.
func (m *Meter) GetReading() Reading {
	link, statistics := m.transport.GetScheduler(), m.objects.GetStatistics()
	local, _ := m.members.GetMember(m.transport.GetHost())
	reading := Reading{
		Zone: local.Zone, Uptime: time.Since(m.startTime), StoreBytes: statistics.SumWireBytes(), RequestCounts: statistics.RequestCounts,
		ReceivedGuestBytes: link.GetReceivedBytes(linksched.ClassGuestIO) - statistics.WireBytes[linksched.Ingress][linksched.ClassGuestIO],
	}
	totals := map[Route]Traffic{}
	for host, counters := range link.GetBytesByPeer() {
		for class := range linksched.Class(linksched.ClassCount) {
			if sent, received := counters[linksched.Egress][class], counters[linksched.Ingress][class]; sent+received > 0 {
				route := m.getRoute(host, class)
				totals[route] = Traffic{route, totals[route].SentBytes + sent, totals[route].ReceivedBytes + received}
			}
		}
	}
	for _, traffic := range totals {
		reading.Traffic = append(reading.Traffic, traffic)
	}
	return reading
}
