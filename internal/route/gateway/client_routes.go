package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"evac/internal/route/gateway/poolclaim"
)

const (
	maxClientSampleCount = 4
	// lostRouteRetention is how long a former client without a route is a defect by itself. Its network may have been retired.
	lostRouteRetention = 10 * time.Minute
)

// internetAddress stands for the clients of public addresses. It is reserved by RFC 5737, and is only looked up.
var internetAddress = netip.AddrFrom4([4]byte{198, 51, 100, 1})

// clientSample is a client, the link of its route at its packet or zero, and the latest time at which it had a packet or a route.
type clientSample struct {
	address   netip.Addr
	linkIndex int
	time      time.Time
}

// clientRoutes checks that the kernel can return packets to clients. No setting names their networks, so it samples the sources of
// packets, and also takes the samples of the other gateways. Only recordClient is safe for concurrent use.
type clientRoutes struct {
	// pending is the first client since the last check, or nil.
	pending atomic.Pointer[netip.Addr]
	// samples has the latest client of each link, the most recent last.
	samples []clientSample
	// linkClients has a client for each link that has led to one, by the link's index.
	linkClients map[int]routedClient
}

// routedClient is a client, and the length of the prefix of its route.
type routedClient struct {
	address      netip.Addr
	prefixLength int
}

func newRoutedClient(address netip.Addr) routedClient {
	client := routedClient{address: address}
	// A default route has no destination. A route that has just disappeared counts as one.
	if routes, err := netlink.RouteGetWithOptions(address.AsSlice(), &netlink.RouteGetOptions{FIBMatch: true}); err == nil && len(routes) > 0 && routes[0].Dst != nil {
		client.prefixLength, _ = routes[0].Dst.Mask.Size()
	}
	return client
}

// hasServed reports whether the route of c would lead to other too, if it still existed.
func (c routedClient) hasServed(other routedClient) bool {
	return other.address == c.address || netip.PrefixFrom(c.address, c.prefixLength).Contains(other.address) && other.prefixLength <= c.prefixLength
}

func (r *clientRoutes) recordClient(address netip.Addr) {
	if r.pending.Load() == nil {
		r.pending.Store(new(address))
	}
}

// checkClientLink fails if link is down or has no carrier.
func checkClientLink(link netlink.Link, client netip.Addr) error {
	const runningFlags = unix.IFF_UP | unix.IFF_RUNNING
	if link.Attrs().RawFlags&runningFlags != runningFlags {
		return fmt.Errorf("its link %s to the client %s is down", link.Attrs().Name, client)
	}
	return nil
}

// findClientLink returns the link by which a packet to address would leave. isPrivate is set if the address is
// on this machine or on one of its bridges, where no other gateway needs to reach it.
func findClientLink(address netip.Addr) (link netlink.Link, isPrivate bool, err error) {
	routes, err := netlink.RouteGet(address.AsSlice())
	if err == nil && len(routes) == 0 {
		err = unix.ENETUNREACH
	}
	if err == nil {
		link, err = netlink.LinkByIndex(routes[0].LinkIndex)
	}
	if err != nil {
		return nil, false, fmt.Errorf("it has no route to the client %s: %w", address, err)
	}
	if isPrivate = routes[0].Type != unix.RTN_UNICAST || routes[0].Gw == nil && link.Type() == "bridge"; isPrivate {
		return link, true, nil
	}
	return link, false, checkClientLink(link, address)
}

// checkClient returns an error if the kernel cannot send to address, and otherwise remembers the link that it would use.
func (r *clientRoutes) checkClient(address netip.Addr) (isPrivate bool, err error) {
	link, isPrivate, err := findClientLink(address)
	if err == nil && !isPrivate {
		if r.linkClients == nil {
			r.linkClients = map[int]routedClient{}
		}
		// A route that leaves a running link has been moved on purpose.
		maps.DeleteFunc(r.linkClients, func(index int, client routedClient) bool {
			return client.address == address && checkFormerLink(index, address) == nil
		})
		r.linkClients[link.Attrs().Index] = newRoutedClient(address)
	}
	return isPrivate, err
}

// checkFormerLink is checkClientLink for a link that may have been deleted, which is no error.
func checkFormerLink(index int, client netip.Addr) error {
	if link, err := netlink.LinkByIndex(index); err == nil {
		return checkClientLink(link, client)
	}
	return nil
}

// checkLinks fails if a link went down while it led to a client, and no packet of a client of that route has arrived since. Its routes have
// then disappeared, and the default route may lead elsewhere.
func (r *clientRoutes) checkLinks() (defect error) {
	for index, client := range r.linkClients {
		defect = cmp.Or(defect, checkFormerLink(index, client.address))
	}
	return defect
}

// addPendingSample keeps one sample for each link, and one without a route.
func (r *clientRoutes) addPendingSample() {
	address := r.pending.Swap(nil)
	if address == nil {
		return
	}
	added := clientSample{address: *address, time: time.Now()}
	if link, isPrivate, err := findClientLink(*address); isPrivate {
		return
	} else if err == nil {
		added.linkIndex = link.Attrs().Index
		// The client still reaches the gateway, so another link has replaced its former one if that is down.
		sender := newRoutedClient(*address)
		maps.DeleteFunc(r.linkClients, func(index int, client routedClient) bool {
			return client.hasServed(sender) && checkFormerLink(index, client.address) != nil
		})
	}
	r.samples = slices.DeleteFunc(r.samples, func(sample clientSample) bool { return sample.linkIndex == added.linkIndex })
	r.samples = append(r.samples[max(len(r.samples)+1-maxClientSampleCount, 0):], added)
}

func sortUniqueAddresses(addresses []netip.Addr) []netip.Addr {
	return slices.Compact(slices.SortedFunc(slices.Values(addresses), netip.Addr.Compare))
}

// checkRoutes returns what the gateway tells its peers, and a defect if it cannot reach a client that it has reached, or that a peer does.
// A source without a route is no defect by itself, because it may be forged.
func (r *clientRoutes) checkRoutes(peers poolclaim.Clients, hasPublicPools bool) (local poolclaim.Clients, defect error) {
	r.addPendingSample()
	var retained []clientSample
	for _, sample := range r.samples {
		if _, err := r.checkClient(sample.address); err == nil {
			sample.time, local.Routed = time.Now(), append(local.Routed, sample.address)
		} else if time.Since(sample.time) > lostRouteRetention {
			continue
		} else if local.Unrouted = append(local.Unrouted, sample.address); sample.linkIndex != 0 {
			defect = cmp.Or(defect, err)
		}
		retained = append(retained, sample)
	}
	r.samples = retained
	queried := peers.Unrouted
	if hasPublicPools {
		queried = append(slices.Clip(queried), internetAddress)
	}
	for _, address := range sortUniqueAddresses(queried) {
		if isPrivate, err := r.checkClient(address); err == nil && !isPrivate {
			local.Routed = append(local.Routed, address)
		}
	}
	for _, address := range sortUniqueAddresses(peers.Routed) {
		_, err := r.checkClient(address)
		if err != nil && address == internetAddress {
			err = errors.New("it has no route to the internet, which the pools with public addresses need")
		}
		defect = cmp.Or(defect, err)
	}
	return local, defect
}
