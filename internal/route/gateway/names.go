package gateway

import (
	"context"
	"log/slog"
	"net/netip"

	"evac/internal/base/workqueue"
	"evac/internal/route/directory"
	"evac/internal/route/guestfilter"
)

// serveNames runs the DNS server on an address of the device, and restarts it after a failure. Without it the gateway still forwards.
func serveNames(ctx context.Context, path *kernelPath, server *directory.Server, logger *slog.Logger) {
	for loggedFailure := ""; ; {
		err := server.Serve(ctx, netip.AddrPortFrom(path.dnsAddress, guestfilter.DNSPort))
		if err != nil && ctx.Err() == nil && err.Error() != loggedFailure {
			loggedFailure = err.Error()
			logger.Error("the gateway serves no DNS; it needs CAP_NET_BIND_SERVICE, and no other program on port 53 of 0.0.0.0", "address", path.dnsAddress, "error", err)
		}
		if workqueue.Sleep(ctx, pathCheckInterval) != nil {
			return
		}
	}
}
