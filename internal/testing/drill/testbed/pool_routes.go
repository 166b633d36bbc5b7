package testbed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Each machine of a Span has a router of its own, its client namespace. A gateway's hook changes only that of its
// machine. WatchPoolClaims and RoutePool take the part of a routing protocol between the routers.
//
// Routes to the gateways of other machines are in remotePoolTable, which applies only to the machine's own clients. A
// packet from a tunnel takes a local gateway or the fallback route, so it cannot loop while routers disagree.
const (
	remotePoolTable = 100
	// claimBufferBytes holds the notifications of all routes of the largest cluster.
	claimBufferBytes = 8 << 20
	claimQueueLength = 1024
)

// PoolClaim is a route that a gateway's hook has set.
type PoolClaim struct {
	// Destination is a pool or its public address.
	Destination netip.Prefix
	Gateway     string
}

// addRemotePoolRule must be called in the client namespace.
func addRemotePoolRule() error {
	rule := netlink.NewRule()
	rule.IifName, rule.Table, rule.Priority = "lo", remotePoolTable, remotePoolTable
	if err := netlink.RuleAdd(rule); err != nil {
		return fmt.Errorf("add the rule for table %d (kernel option IP_MULTIPLE_TABLES): %w", remotePoolTable, err)
	}
	return nil
}

func isPoolDestination(destination netip.Prefix) bool {
	return destination.Bits() > VMNetwork.Bits() && (VMNetwork.Contains(destination.Addr()) || PublicNetwork.Contains(destination.Addr()))
}

// WatchPoolClaims returns the claims of this machine's gateways, in order. The channel is closed when ctx ends or a
// notification was lost.
func (l *Local) WatchPoolClaims(ctx context.Context) (<-chan PoolClaim, error) {
	updates, claims := make(chan netlink.RouteUpdate), make(chan PoolClaim, claimQueueLength)
	options := netlink.RouteSubscribeOptions{ReceiveBufferSize: claimBufferBytes, ReceiveBufferForceSize: true}
	if err := netlink.RouteSubscribeWithOptions(updates, ctx.Done(), options); err != nil {
		return nil, fmt.Errorf("subscribe to the routes of the client namespace: %w", err)
	}
	go func() {
		defer close(claims)
		for update := range updates {
			if claim, isClaim := l.parsePoolClaim(update); isClaim {
				select {
				case claims <- claim:
				case <-ctx.Done():
				}
			}
		}
	}()
	return claims, nil
}

// parsePoolClaim tells the routes of the hook from those of RoutePool by their protocol.
func (l *Local) parsePoolClaim(update netlink.RouteUpdate) (claim PoolClaim, isClaim bool) {
	if update.Type != unix.RTM_NEWROUTE || update.Protocol != unix.RTPROT_BOOT || update.Dst == nil {
		return claim, false
	}
	claim.Destination, _ = netip.ParsePrefix(update.Dst.String()) // an invalid prefix is no pool
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, gateway := range l.gateways {
		if update.Gw.Equal(net.IP(gateway.Address.AsSlice())) {
			claim.Gateway = gateway.Name
		}
	}
	return claim, claim.Gateway != "" && isPoolDestination(claim.Destination)
}

// RoutePool applies a claim of any machine of the span. It ignores that of a local gateway that has crashed since.
func (l *Local) RoutePool(claim PoolClaim) error {
	gateway, err := l.getNode(claim.Gateway)
	if err != nil {
		return err
	}
	if !gateway.IsGateway || !isPoolDestination(claim.Destination) {
		return fmt.Errorf("%s via node %s is no route of a pool to a gateway", claim.Destination, claim.Gateway)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	route := &netlink.Route{Dst: convertPrefix(claim.Destination), Protocol: unix.RTPROT_STATIC, Src: l.clientAddress.AsSlice()}
	outdated := &netlink.Route{Dst: route.Dst}
	switch {
	case gateway.isRemote:
		route.Table, route.LinkIndex, route.Flags = remotePoolTable, l.tunnels.clientLink.Attrs().Index, int(netlink.FLAG_ONLINK)
		route.Gw = GetMachineAddress(l.config.Span.NodeMachines[gateway.Name]).AsSlice()
	case gateway.attachment != nil:
		route.LinkIndex, route.Gw, outdated.Table = gateway.attachment.clientLink.Attrs().Index, gateway.Address.AsSlice(), remotePoolTable
	default:
		return nil
	}
	if err = netlink.RouteReplace(route); err == nil {
		err = netlink.RouteDel(outdated)
	}
	if err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("route %s to gateway %s: %w", claim.Destination, claim.Gateway, err)
	}
	return nil
}
