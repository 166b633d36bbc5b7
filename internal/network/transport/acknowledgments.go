package transport

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

// AckReporter is a connection that can tell how long ago the peer's kernel has acknowledged data.
type AckReporter interface {
	GetAckAge() (age time.Duration, isKnown bool)
}

// GetAckAge reports on the control connection to peer. While a call waits, pings keep the age below a second for as long as
// the peer's kernel runs, even if its process does not.
func (t *Transport) GetAckAge(peer ids.HostID) (age time.Duration, isKnown bool) {
	t.mu.RLock()
	c := t.connections[connectionKey{peer, linksched.ClassControl}]
	t.mu.RUnlock()
	if c == nil || c.relay.Load() != 0 {
		return 0, false
	}
	c.mu.Lock()
	reporter, canReport := c.socket.(AckReporter)
	c.mu.Unlock()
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
