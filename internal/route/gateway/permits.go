package gateway

import (
	"maps"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
)

// The interval between the requests for the permit of one instance doubles within these bounds until one arrives in time. Each request
// and each answer is a datagram that bypasses the packing, and a paused source answers none.
const minPermitRequestInterval, maxPermitRequestInterval = 20 * time.Millisecond, 320 * time.Millisecond

type instanceKey struct {
	vm    ids.VMID
	epoch ids.Epoch
}

type permitState struct {
	tunnel.Permit
	// expiryTime is Expiry as a time.Time, which is cheaper to compare for each packet.
	expiryTime, acceptTime, requestTime time.Time
	// requestInterval is the time from requestTime to the next request.
	requestInterval time.Duration
}

// permitTable holds the latest permit of each instance. The zero value is empty.
type permitTable struct {
	states    map[instanceKey]*permitState
	pruneTime time.Time
}

// readClock returns the clock to which permits refer. It never steps, and counts through a suspend.
func readClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}

func (t *permitTable) ensureState(message tunnel.Message) *permitState {
	key := instanceKey{message.VM, message.Epoch}
	if t.states[key] == nil {
		if t.states == nil {
			t.states = map[instanceKey]*permitState{}
		}
		if time.Since(t.pruneTime) > tunnel.MaxPermitLifetime {
			t.pruneTime = time.Now()
			maps.DeleteFunc(t.states, func(_ instanceKey, state *permitState) bool { return state.isObsolete() })
		}
		t.states[key] = &permitState{}
	}
	return t.states[key]
}

// isObsolete reports whether the permit and all that it has voided have expired. Any sequence may follow
// it then, as from an agent that has restarted with an earlier wall clock.
func (s *permitState) isObsolete() bool { return time.Since(s.acceptTime) > tunnel.MaxPermitLifetime }

// acceptPermit returns false if a higher sequence has voided permit.
func (s *permitState) acceptPermit(permit tunnel.Permit) bool {
	if permit.Sequence < s.Sequence && !s.isObsolete() {
		return false
	}
	s.acceptTime = time.Now()
	if permit.Sequence != s.Sequence || permit.Expiry > s.Expiry {
		// acceptTime precedes the reading of the clock, so a delay between the two shortens the permit.
		s.Permit, s.expiryTime = permit, s.acceptTime.Add(permit.Expiry-readClock())
	}
	if s.expiryTime.After(s.acceptTime) {
		s.requestInterval = 0
	}
	return true
}

// startRequest returns false if no request is due.
func (s *permitState) startRequest() bool {
	if time.Since(s.requestTime) < s.requestInterval {
		return false
	}
	s.requestTime, s.requestInterval = time.Now(), min(max(2*s.requestInterval, minPermitRequestInterval), maxPermitRequestInterval)
	return true
}

// getExpiry returns the end of the permit of the sender of message, or the zero time.
func (t *permitTable) getExpiry(message tunnel.Message) time.Time {
	if state := t.states[instanceKey{message.VM, message.Epoch}]; state != nil {
		return state.expiryTime
	}
	return time.Time{}
}

func (s *shard) requestPermitLocked(message tunnel.Message) {
	if s.permits.ensureState(message).startRequest() {
		s.sendClock(message.From)
		s.writer.AppendControl(message.From, tunnel.Record{Kind: tunnel.KindPermitRequest, VM: message.VM, Epoch: message.Epoch})
	}
}

func (s *shard) sendClock(to ids.HostID) {
	s.writer.AppendControl(to, tunnel.Record{Kind: tunnel.KindClock, Epoch: ids.Epoch(readClock())})
}

// queueMessages applies permits ahead of the backlog, in which they would expire. A revocation waits there, behind
// the packets that precede it.
func (s *shard) queueMessages(messages []tunnel.Message) {
	start := 0
	for index, message := range messages {
		if message.Kind != tunnel.KindPermit && message.Kind != tunnel.KindPermitChange {
			continue
		}
		if permit, _ := message.GetPermit(); permit.Expiry != 0 {
			s.backlog.pushMessages(messages[start:index])
			start = index + 1
			s.outboundMu.Lock()
			s.handlePermitLocked(message)
			s.outboundMu.Unlock()
		}
	}
	s.backlog.pushMessages(messages[start:])
}

func (s *shard) handlePermitLocked(message tunnel.Message) {
	permit, ok := message.GetPermit()
	if !ok || !s.ownsHost(message.From) || !s.permits.ensureState(message).acceptPermit(permit) {
		return
	}
	if s.outboundHeld.hasPackets(message.VM) {
		// Only a running owner permits anything. The held packets of its predecessor must not block its own.
		if permit.Expiry != 0 {
			s.table.ObserveOwner(message.VM, message.From, message.Epoch)
		}
		s.outboundHeld.retryQueue(message.VM, s.tryOutboundLocked)
	}
	if message.Kind == tunnel.KindPermitChange {
		if permit.Expiry == 0 {
			s.writer.FlushAll() // The instance's packets to other VMs leave before its successor can run.
		}
		s.sendClock(message.From)
		s.writer.AppendControl(message.From, tunnel.NewPermitRecord(tunnel.KindPermitAck, message.VM, message.Epoch, permit))
	}
}
