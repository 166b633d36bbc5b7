package membership

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/hashicorp/memberlist"

	"evac/internal/format/wire"
	"evac/internal/network/dialer"
	"evac/internal/network/linksched"
)

// GossipPortOffset is the distance from a node's port to its gossip port.
const GossipPortOffset = 1

// datagramOverheadBytes is the size of the Ethernet, IPv4 and UDP headers.
const datagramOverheadBytes = 42

func getGossipAddress(node netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(node.Addr(), node.Port()+GossipPortOffset)
}

// gossipTransport makes outgoing connections cancelable and reports datagrams to the scheduler.
type gossipTransport struct {
	*memberlist.NetTransport
	gossip *Gossip
}

func (t gossipTransport) WriteToAddress(data []byte, to memberlist.Address) (time.Time, error) {
	if address, err := netip.ParseAddrPort(to.Addr); err == nil && t.gossip.config.Scheduler != nil {
		node := netip.AddrPortFrom(address.Addr(), address.Port()-GossipPortOffset)
		if host := t.gossip.table.getHostAtAddress(node); host != 0 {
			t.gossip.config.Scheduler.RecordSent(linksched.ClassControl, host, len(data)+datagramOverheadBytes)
		}
	}
	return t.NetTransport.WriteToAddress(data, to)
}

func (t gossipTransport) DialAddressTimeout(to memberlist.Address, timeout time.Duration) (net.Conn, error) {
	peerDialer := dialer.New(t.gossip.config.Local.Address.Addr())
	peerDialer.Timeout = timeout
	connection, err := peerDialer.DialContext(t.gossip.ctx, "tcp", to.Addr)
	if err != nil {
		return nil, err
	}
	return cancelableConnection{connection, context.AfterFunc(t.gossip.ctx, func() { _ = connection.Close() })}, nil
}

type cancelableConnection struct {
	net.Conn
	stopCancellation func() bool
}

func (c cancelableConnection) Close() error {
	c.stopCancellation()
	return c.Conn.Close()
}

// delegate receives the callbacks of memberlist.
type delegate struct{ gossip *Gossip }

func (d delegate) NodeMeta(int) []byte                { return d.gossip.table.getLocal().encode() }
func (d delegate) NotifyJoin(node *memberlist.Node)   { d.gossip.handleEvent(node, true) }
func (d delegate) NotifyUpdate(node *memberlist.Node) { d.gossip.handleEvent(node, true) }
func (d delegate) NotifyLeave(node *memberlist.Node)  { d.gossip.handleEvent(node, false) }
func (delegate) NotifyMsg([]byte)                     {}
func (delegate) GetBroadcasts(int, int) [][]byte      { return nil }

// LocalState tells a process of the predecessors that memberlist has forgotten. It cannot know them if its clock was stepped back
// and its member cache is lost.
func (d delegate) LocalState(bool) []byte {
	if hiding := d.gossip.table.listHidingEntries(); len(hiding) > 0 {
		return wire.Encode(hiding)
	}
	return nil
}

func (d delegate) MergeRemoteState(data []byte, _ bool) {
	hiding, _ := wire.DecodeKnownFields[[]metadata](data) // A later exchange repeats an unreadable state.
	for _, predecessor := range hiding {
		if predecessor.Member.ID == d.gossip.config.Local.ID {
			for _, id := range d.gossip.table.applyEvent(predecessor, false) {
				d.gossip.publishChange(id)
			}
		}
	}
}
