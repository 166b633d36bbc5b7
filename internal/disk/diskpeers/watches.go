package diskpeers

import (
	"slices"
	"sync/atomic"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
)

// Watches keeps liveness watches on a changing set of hosts. One goroutine calls SetHosts, and any may call HasHost.
type Watches struct {
	hosts    atomic.Pointer[[]ids.HostID]
	releases []func()
}

// SetHosts replaces the set. The watch of a host that stays in it is not interrupted.
func (w *Watches) SetHosts(monitor *liveness.Monitor, hosts []ids.HostID) {
	previous := w.releases
	w.releases = nil
	w.hosts.Store(&hosts)
	for _, host := range hosts {
		w.releases = append(w.releases, monitor.Watch(host))
	}
	for _, release := range previous {
		release()
	}
}

// HasHost reports whether host is in the set.
func (w *Watches) HasHost(host ids.HostID) bool {
	hosts := w.hosts.Load()
	return hosts != nil && slices.Contains(*hosts, host)
}
