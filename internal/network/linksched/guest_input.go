package linksched

import (
	"time"

	"evac/internal/base/ids"
)

const (
	// The input limit of a guest is inputLimitFactor times its share, divided by one plus its debt in seconds. The debt thus settles
	// where all its senders together supply the share, whatever their number, and stays above zero while they would supply more.
	inputLimitFactor = 2
	// maxInputDebt is reached with about 30 senders that all exceed their limits.
	maxInputDebt = time.Minute
)

// ChargeReceivedPacket charges vm with a packet that has crossed the link. While vm is ahead of its share beside a Reservation, it returns the
// wire bytes per second to which each sender must limit the packets of vm. Otherwise it returns zero.
func (s *Scheduler) ChargeReceivedPacket(vm ids.VMID, wireBytes int) (rateLimit int64) {
	if !s.isIngressReserved.Load() {
		return 0
	}
	_, delay := s.enqueueGuestBytes(Ingress, guestFlow{vm: vm}, wireBytes, maxInputDebt)
	if delay == 0 {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	totalRate, _ := s.getGuestRateLocked(time.Now(), Ingress)
	return max(int64(inputLimitFactor*s.guests[Ingress].getFlowRate(totalRate)/(1+delay.Seconds())), 1)
}
