package directory

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/miekg/dns"

	"evac/internal/route/guestfilter"
)

const (
	// nextResolverDelay is how long a resolver may be silent before the next one gets the query too.
	nextResolverDelay = 500 * time.Millisecond
	// forwardTimeout is below the 5 s after which glibc repeats a query.
	forwardTimeout = 4 * time.Second
)

// resolver is a server for the names outside Zone.
type resolver struct {
	address  netip.AddrPort
	protocol string
}

// ListAnnouncedServers returns the DNS servers that DHCP gives a guest whose spec has dnsServers.
//
// Resolvers such as systemd-resolved take all servers for equivalent, so the guest should have only one, which
// resolves every name. If one of dnsServers is a VM, the gateways may be unable to forward to it (see listResolvers),
// and the guest gets all of them as a fallback.
func ListAnnouncedServers(network netip.Prefix, dnsServers []string) []string {
	gateways := GetServerAddress(network)
	announced := []string{gateways.String()}
	for _, server := range dnsServers {
		if address, _ := netip.ParseAddr(server); network.Contains(address) && address != gateways { // The spec is valid.
			return append(announced, dnsServers...)
		}
	}
	return announced
}

// listResolvers returns the resolvers for a query that client has sent by protocol, in order of preference: the
// dns_servers of its VM, and then s.Upstream. It omits every server that the guest could not query itself.
//
// The ingress rules of a resolver that is a VM would apply to the gateway's address instead of the guest's. The
// list therefore ends before such a resolver, and the guest queries it directly.
func (s *Server) listResolvers(client netip.Addr, protocol string) (resolvers []resolver) {
	if !s.Network.Contains(client) {
		return nil
	}
	var endpoints []netip.AddrPort
	if vm := s.Directory.findVM(client); vm != nil {
		for _, server := range vm.DNSServers {
			if address, _ := netip.ParseAddr(server); s.Network.Contains(address) || s.AllowsResolver(address) { // The spec is valid.
				endpoints = append(endpoints, netip.AddrPortFrom(address, guestfilter.DNSPort))
			}
		}
	}
	if s.Upstream.IsValid() {
		endpoints = append(endpoints, s.Upstream)
	}
	for _, endpoint := range endpoints {
		switch vm := s.Directory.findVM(endpoint.Addr()); {
		case !s.Network.Contains(endpoint.Addr()):
			resolvers = append(resolvers, resolver{endpoint, protocol})
		case vm == nil || endpoint.Addr() == client:
		case vm.HasIngressRules:
			return resolvers
		default:
			// Package guestfilter drops a VM's UDP reply to a gateway.
			resolvers = append(resolvers, resolver{endpoint, "tcp"})
		}
	}
	return resolvers
}

// forwardQuery returns the first reply that is neither a failure nor a refusal. A resolver gets the query when its
// predecessor has failed or has been silent for nextResolverDelay.
func (s *Server) forwardQuery(client netip.Addr, query *dns.Msg, resolvers []resolver) *dns.Msg {
	failure := new(dns.Msg).SetRcode(query, dns.RcodeServerFailure)
	if !s.forwards.tryAcquire(client) {
		return failure
	}
	defer s.forwards.release(client)
	ctx, cancel := context.WithTimeout(context.Background(), forwardTimeout)
	defer cancel()
	replies := make(chan *dns.Msg, len(resolvers))
	for pendingCount := 0; pendingCount+len(resolvers) > 0; {
		var nextResolverTimer <-chan time.Time
		if len(resolvers) > 0 {
			go func(next resolver) { replies <- next.exchangeQuery(ctx, query) }(resolvers[0])
			resolvers, pendingCount, nextResolverTimer = resolvers[1:], pendingCount+1, time.After(nextResolverDelay)
		}
		select {
		case <-nextResolverTimer:
		case reply := <-replies:
			if pendingCount--; reply == nil {
				continue
			}
			if reply.Id = query.Id; reply.Rcode != dns.RcodeServerFailure && reply.Rcode != dns.RcodeRefused {
				return reply
			}
			failure = reply
		}
	}
	return failure
}

// exchangeQuery returns nil if r has not replied before the end of ctx.
func (r resolver) exchangeQuery(ctx context.Context, query *dns.Msg) *dns.Msg {
	client := dns.Client{Net: r.protocol, Timeout: forwardTimeout}
	connection, err := client.DialContext(ctx, r.address.String())
	if err != nil {
		return nil
	}
	if stream, isTCP := connection.Conn.(*net.TCPConn); isTCP {
		// A normal close would hold the local port in TIME-WAIT for 60 s, which limits a gateway to 470 queries per second.
		_ = stream.SetLinger(0)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	// The guest's own ID would make a forged answer easier.
	forwarded := query.Copy()
	forwarded.Id = dns.Id()
	reply, _, err := client.ExchangeWithConnContext(ctx, forwarded, connection)
	if err != nil {
		return nil
	}
	return reply
}
