package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"evac/internal/route/directory"
	"evac/internal/route/guestfilter"
)

// serveNames runs the DNS server on an address of the device. Without it the gateway still forwards.
func serveNames(ctx context.Context, path *kernelPath, server *directory.Server, logger *slog.Logger) {
	// With this scope, the kernel never selects the address as the source of another packet to a VM.
	address := &netlink.Addr{IPNet: &net.IPNet{IP: path.dnsAddress.AsSlice(), Mask: net.CIDRMask(32, 32)}, Scope: unix.RT_SCOPE_HOST}
	link, err := netlink.LinkByIndex(path.linkIndex)
	if err == nil {
		err = netlink.AddrReplace(link, address)
	}
	if err == nil {
		err = server.Serve(ctx, netip.AddrPortFrom(path.dnsAddress, guestfilter.DNSPort))
	}
	if err != nil && ctx.Err() == nil {
		logger.Error("the gateway serves no DNS; it needs CAP_NET_BIND_SERVICE, and no other program on port 53 of 0.0.0.0", "address", path.dnsAddress, "error", err)
	}
}
