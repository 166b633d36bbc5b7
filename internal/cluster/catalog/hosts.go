package catalog

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// hostEntry records a live agent in the shard of its name, so that whichever host leads the shard when
// the agent disappears reports that once.
type hostEntry struct {
	ID         ids.HostID `cbor:"1,keyasint"`
	Name       string     `cbor:"2,keyasint"`
	IsDraining bool       `cbor:"3,keyasint,omitempty"`
	IsRevoked  bool       `cbor:"4,keyasint,omitempty"`
	IsReleased bool       `cbor:"5,keyasint,omitempty"`
}

// ListLocalHosts returns the agents that the local replica of shard has recorded.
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

// AddHost records a live agent. It is idempotent.
func (c *Client) AddHost(ctx context.Context, member membership.Member) error {
	return c.proposeCommand(ctx, GetShard(member.Name), command{AddHost: &hostEntry{ID: member.ID, Name: member.Name, IsDraining: member.Leaving}})
}

// RemoveHost adds a host_down event for an agent that shard has recorded, unless it was released. It is
// idempotent.
func (c *Client) RemoveHost(ctx context.Context, shard Shard, host ids.HostID) error {
	return c.proposeCommand(ctx, shard, command{RemoveHost: host})
}

// getHost returns the zero entry for a host that is not recorded.
func (s shardState) getHost(host ids.HostID) (hostEntry, error) {
	if data := s.Get(hostPrefix + host.String()); data != nil {
		return wire.Decode[hostEntry](data)
	}
	return hostEntry{}, nil
}

func (s shardState) addHost(host hostEntry) {
	if key := hostPrefix + host.ID.String(); s.Get(key) == nil {
		s.Put(key, wire.Encode(host))
	}
}

func (s shardState) updateHost(event Event) error {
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

func (s shardState) removeHost(id ids.HostID) error {
	host, err := s.getHost(id)
	if host.ID == 0 {
		return err
	}
	s.Delete(hostPrefix + id.String())
	event := vmrecord.Event{Time: s.commandTime, Type: vmrecord.EventHostDown, Host: host.Name}
	switch {
	case host.IsReleased:
		return err
	case host.IsRevoked:
		event.Message = "under notice, before its release"
	case host.IsDraining:
		event.Message = "while draining or shutting down"
	default:
		event.Cause = vmrecord.CauseHostFailure
	}
	s.appendEvent(Event{ID: formatEventID(uint64(id) ^ uint64(s.commandTime.UnixNano())), HostID: id, Event: event})
	return err
}
