package simulation

import (
	"time"

	"evac/internal/network/transport/simnet"
)

// SetSlowdown makes a running host slow until the next call or Cluster.Heal. It permits no restart. A stall delays the
// host's packets and its heartbeat timer; its other timers and its guests stay on time.
func (h *Host) SetSlowdown(slowdown simnet.Slowdown) {
	p, network := h.process.Load(), h.cluster.network
	if p == nil {
		return
	}
	h.cluster.Logf("the slowdown of %s is %+v", h.Name, slowdown)
	network.SetSlowdown(p.id, slowdown)
	p.node.Liveness.SetTimerDelay(func(delay time.Duration) time.Duration { return network.GetSlowdown(p.id).ExtendDelay(delay) })
}
