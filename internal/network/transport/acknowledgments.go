package transport

import (
	"time"

	"evac/internal/base/ids"
)

// AckReporter is a connection that can tell how long ago the peer's kernel has acknowledged data.
type AckReporter interface {
	GetAckAge() (age time.Duration, isKnown bool)
}

// GetAckAge reports on the control connection to peer. While a call waits, pings keep the age below a second for as long as
// the peer's kernel runs, even if its process does not.
func (t *Transport) GetAckAge(peer ids.HostID) (age time.Duration, isKnown bool) {
	c := t.getControlConnection(peer)
	if c == nil || c.relay.Load() != 0 {
		return 0, false
	}
	reporter, canReport := c.getSocket().(AckReporter)
	if !canReport {
		return 0, false
	}
	return reporter.GetAckAge()
}

// GetAckAge implements AckReporter.
func (c *systemConn) GetAckAge() (time.Duration, bool) {
	state := getAckState(c.TCPConn)
	return state.silence, state.isKnown
}
