package catalog

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

const (
	// downHostRetention is how long a shard keeps a host that ended without a release.
	downHostRetention = 24 * time.Hour
	// gatewayDownMessage tells the host_down event of a gateway from that of an agent.
	gatewayDownMessage = "the gateway has stopped or failed"
)

// HostEntry records a node in the shard of its name, so that whichever host leads the shard when the
// node disappears reports that once.
type HostEntry struct {
	ID         ids.HostID      `cbor:"1,keyasint"`
	Name       string          `cbor:"2,keyasint"`
	IsDraining bool            `cbor:"3,keyasint,omitempty"`
	IsRevoked  bool            `cbor:"4,keyasint,omitempty"`
	IsReleased bool            `cbor:"5,keyasint,omitempty"`
	Zone       string          `cbor:"6,keyasint,omitempty"`
	Role       membership.Role `cbor:"7,keyasint,omitempty"`
	OnDemand   bool            `cbor:"8,keyasint,omitempty"`
	Address    netip.AddrPort  `cbor:"9,keyasint,omitzero"`
	// DownTime is the time of the host_down event, or zero.
	DownTime time.Time `cbor:"10,keyasint,omitzero"`
}

func (h HostEntry) formatDownKey() string { return downHostPrefix + h.Role.String() + "/" + h.Name }

func (h HostEntry) hasExpired(now time.Time) bool { return now.Sub(h.DownTime) > downHostRetention }

// ListLocalHosts returns the live nodes that the local replica of shard has recorded.
func (c *Client) ListLocalHosts(shard Shard) (hosts []ids.HostID) {
	c.Groups.ViewLocal(shard.GetGroup(), func(_ multiraft.GroupInfo, state *multiraft.State) {
		state.Scan(hostPrefix, func(key string, _ []byte) bool {
			if host, err := ids.Parse[ids.HostID](key[len(hostPrefix):]); err == nil {
				hosts = append(hosts, host)
			}
			return true
		})
	})
	return hosts
}

// AddHost records a live node. It is idempotent.
func (c *Client) AddHost(ctx context.Context, member membership.Member) error {
	entry := newHostEntry(member)
	entry.IsDraining = hoststate.FromGossip(member).WillEnd()
	return c.proposeCommand(ctx, GetShard(member.Name), command{AddHost: entry})
}

func newHostEntry(member membership.Member) *HostEntry {
	return &HostEntry{ID: member.ID, Name: member.Name, Zone: member.Zone, Role: member.Role, OnDemand: member.OnDemand, Address: member.Address}
}

// describeSubject returns the entry of the host that event is about, because the event may reach the shard before AddHost
// does. It returns nil for a host that may have had its host_down event already, and would get a second one.
func (c *Client) describeSubject(event Event) *HostEntry {
	member, isKnown := c.Members.GetMember(event.HostID)
	if !isKnown || GetShard(member.Name) != event.GetShard() || !member.Alive && event.Type != vmrecord.EventHostReleased {
		return nil
	}
	return newHostEntry(member)
}

// RemoveHost adds a host_down event for a node that shard has recorded, unless it was released, or is a gateway
// that runs again under a new ID. It is idempotent.
func (c *Client) RemoveHost(ctx context.Context, shard Shard, host ids.HostID) error {
	return c.proposeCommand(ctx, shard, command{RemoveHost: host, OmitsRestartedGateway: true})
}

// ListDownAgents returns each agent with name that has had a host_down event within downHostRetention, also
// those whose name another one has taken since.
func (c *Client) ListDownAgents(ctx context.Context, name string) (hosts []ids.HostID, err error) {
	page, err := runQuery[eventPage](ctx, c, GetShard(name), query{Events: &eventQuery{}})
	for _, event := range page.Events {
		isAgentDown := event.Type == vmrecord.EventHostDown && event.Message != gatewayDownMessage && event.HostID != 0
		if isAgentDown && event.Host == name && time.Since(event.Time) <= downHostRetention && !slices.Contains(hosts, event.HostID) {
			hosts = append(hosts, event.HostID)
		}
	}
	return hosts, err
}

// getHost returns the zero entry for a host that is not recorded.
func (s shardState) getHost(host ids.HostID) (HostEntry, error) {
	if data := s.Get(hostPrefix + host.String()); data != nil {
		return wire.Decode[HostEntry](data)
	}
	return HostEntry{}, nil
}

func (s shardState) addHost(host HostEntry) {
	if key := hostPrefix + host.ID.String(); s.Get(key) == nil {
		s.Put(key, wire.Encode(host))
		s.Delete(host.formatDownKey())
	}
}

// listHosts returns the live nodes and then those that are down, without any that it cannot decode.
func (s shardState) listHosts(now time.Time) []HostEntry {
	live, _ := decodeValues[HostEntry](s.State, hostPrefix)
	down, _ := decodeValues[HostEntry](s.State, downHostPrefix)
	return append(live, slices.DeleteFunc(down, func(host HostEntry) bool { return host.hasExpired(now) })...)
}

// retainDownHost keeps host unless isReplaced, and drops the expired ones.
func (s shardState) retainDownHost(host HostEntry, isReplaced bool) error {
	down, err := decodeValues[HostEntry](s.State, downHostPrefix)
	if err != nil {
		return err
	}
	for _, earlier := range down {
		if earlier.hasExpired(s.commandTime) {
			s.Delete(earlier.formatDownKey())
		}
	}
	if !isReplaced {
		host.DownTime = s.commandTime
		s.Put(host.formatDownKey(), wire.Encode(host))
	}
	return nil
}

func (s shardState) updateHost(event Event, subject *HostEntry) error {
	if subject != nil {
		s.addHost(*subject)
	}
	host, err := s.getHost(event.HostID)
	if host.ID == 0 {
		return err
	}
	switch event.Type {
	case vmrecord.EventHostRevoked:
		host.IsRevoked = true
	case vmrecord.EventHostNoticeEnded:
		host.IsRevoked = false
	case vmrecord.EventHostDraining:
		host.IsDraining = true
	case vmrecord.EventHostDrainEnded:
		host.IsDraining = false
	}
	host.IsReleased = event.Type == vmrecord.EventHostReleased || host.IsReleased && (host.IsRevoked || host.IsDraining)
	s.Put(hostPrefix+host.ID.String(), wire.Encode(host))
	return err
}

func (s shardState) removeHost(id ids.HostID, omitsRestartedGateway bool) error {
	host, err := s.getHost(id)
	if host.ID == 0 {
		return err
	}
	s.Delete(hostPrefix + id.String())
	live, liveErr := decodeValues[HostEntry](s.State, hostPrefix)
	isReplaced := slices.ContainsFunc(live, func(other HostEntry) bool { return other.formatDownKey() == host.formatDownKey() })
	event := vmrecord.Event{Time: s.commandTime, Type: vmrecord.EventHostDown, Host: host.Name}
	switch {
	case host.IsReleased, host.Role == membership.RoleGateway && isReplaced && omitsRestartedGateway:
		return err
	case host.Role == membership.RoleGateway:
		event.Message = gatewayDownMessage
	case host.IsRevoked:
		event.Message = "under notice, before its release"
	case host.IsDraining:
		event.Message = "while draining or shutting down"
	default:
		event.Cause = vmrecord.CauseHostFailure
	}
	s.appendEvent(Event{ID: formatEventID(uint64(id) ^ uint64(s.commandTime.UnixNano())), HostID: id, Event: event})
	return errors.Join(err, liveErr, s.retainDownHost(host, isReplaced))
}
