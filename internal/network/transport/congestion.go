package transport

import (
	"net"
	"time"

	"evac/internal/base/ids"
)

const (
	// minCongestedDelayFactor is the delay factor from which a host sheds its optional traffic and merges its writes.
	minCongestedDelayFactor = 3
	// writePausePerFactor is half the round trip that one step of a delay factor stands for.
	writePausePerFactor = 125 * time.Millisecond
)

// Congestion is what the heartbeats show about the network of the local host. All timeouts and budgets of the control
// traffic follow this one estimate. See journal/hosts/recovery-from-delay.md.
type Congestion struct {
	// DelayFactor multiplies each timeout that waits for other hosts. It is 1 while most round trips are short.
	DelayFactor int
	// PeerDelayFactors has the peers whose own round trips need a larger factor. It is immutable.
	PeerDelayFactors map[ids.HostID]int
	// IsLossy is true while heartbeats with most peers keep getting lost.
	IsLossy bool
	// IsStalled is true while nearly all peers are silent, so that the cause is probably the local link.
	IsStalled bool
}

// IsDelayed reports whether most round trips are too long for optional calls.
func (c Congestion) IsDelayed() bool { return c.DelayFactor >= minCongestedDelayFactor }

// IsPeerDelayed is IsDelayed for the round trips with peer.
func (c Congestion) IsPeerDelayed(peer ids.HostID) bool {
	return c.GetPeerFactor(peer) >= minCongestedDelayFactor
}

// IsCongested reports whether the host's own packets may be the cause of the delay or the loss.
func (c Congestion) IsCongested() bool { return c.IsLossy || c.IsDelayed() }

// GetPeerFactor returns the delay factor for an answer of peer.
func (c Congestion) GetPeerFactor(peer ids.HostID) int {
	return max(c.DelayFactor, c.PeerDelayFactors[peer])
}

// SetCongestion replaces the estimate. DelayFactor must be positive.
func (t *Transport) SetCongestion(congestion Congestion) {
	t.congestion.Store(&congestion)
	t.config.Scheduler.SetCongested(congestion.IsCongested())
}

// GetCongestion returns the latest estimate. It never blocks.
func (t *Transport) GetCongestion() Congestion { return *t.congestion.Load() }

// ScaleTimeout multiplies a timeout that suits a healthy network by the current DelayFactor.
func (t *Transport) ScaleTimeout(timeout time.Duration) time.Duration {
	return t.scalePeerTimeout(0, timeout)
}

// scalePeerTimeout is ScaleTimeout for an answer of peer, which is 0 if it is unknown.
func (t *Transport) scalePeerTimeout(peer ids.HostID, timeout time.Duration) time.Duration {
	return timeout * time.Duration(t.GetCongestion().GetPeerFactor(peer))
}

// getWritePause returns the time after a write of ClassControl in which further frames to peer collect for one write. The
// packets per second then depend on the number of peers and fall with the round trip, however much the callers send.
func (t *Transport) getWritePause(peer ids.HostID) time.Duration {
	return writePausePerFactor * time.Duration(max(t.GetCongestion().GetPeerFactor(peer)-minCongestedDelayFactor+1, 0))
}

// TimeoutScaler is a connection whose timeouts for acknowledgments can follow the congestion.
type TimeoutScaler interface {
	SetTimeoutScale(scaleTimeout func(time.Duration) time.Duration)
}

func (t *Transport) scaleSocketTimeouts(socket net.Conn, peer ids.HostID) {
	if scaler, ok := socket.(TimeoutScaler); ok {
		scaler.SetTimeoutScale(func(timeout time.Duration) time.Duration { return t.scalePeerTimeout(peer, timeout) })
	}
}
