package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/route/directory"
	"evac/internal/route/guestfilter"
)

// nameServer is the gateway's DNS server. Without it the gateway still forwards, but the guests of its pools resolve no name.
type nameServer struct {
	directory.Server
	// failure is nil while the server listens.
	failure atomic.Pointer[string]
}

func (s *nameServer) getFailure() string {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return ""
}

// serveNames runs the server on address, which is the device's, and restarts it after a failure.
func (s *nameServer) serveNames(ctx context.Context, address netip.Addr, logger *slog.Logger) {
	for {
		// Serve fails at once if it cannot listen.
		recovery := time.AfterFunc(pathCheckInterval, func() { s.failure.Store(nil) })
		err := s.Serve(ctx, netip.AddrPortFrom(address, guestfilter.DNSPort))
		if recovery.Stop(); err != nil && ctx.Err() == nil {
			failure := fmt.Sprintf("it serves no DNS, for which it needs CAP_NET_BIND_SERVICE, and no other program on port 53 of 0.0.0.0: %v", err)
			if failure != s.getFailure() {
				logger.Error("the gateway serves no DNS; it needs CAP_NET_BIND_SERVICE, and no other program on port 53 of 0.0.0.0", "address", address, "error", err)
			}
			s.failure.Store(&failure)
		}
		if workqueue.Sleep(ctx, pathCheckInterval) != nil {
			return
		}
	}
}
