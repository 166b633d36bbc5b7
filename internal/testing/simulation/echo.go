package simulation

import (
	"time"

	"evac/internal/base/ids"
)

const (
	echoRoundTrip = time.Millisecond
	// overlayHeaderBytes is what the overlay's record and seal add to a payload.
	overlayHeaderBytes = 65
)

// echoPath implements the probes of health.Overlay.
type echoPath struct {
	process *process
	handler func(gateway ids.HostID, payload []byte)
}

func (e *echoPath) HandleEchoes(handler func(ids.HostID, []byte)) { e.handler = handler }

func (e *echoPath) SendEcho(gateway ids.HostID, payload []byte) {
	c, host := e.process.cluster, e.process.id
	canCarry := func(from, to ids.HostID) bool {
		return c.canDeliver(from, to) && !c.network.ExceedsSizeLimit(from, to, len(payload)+overlayHeaderBytes)
	}
	if canCarry(host, gateway) && canCarry(gateway, host) {
		time.AfterFunc(echoRoundTrip, func() { e.handler(gateway, payload) })
	}
}
