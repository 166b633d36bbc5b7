package supervisor

import (
	"time"

	"evac/internal/vm/driver"
)

// warmUpPeriod follows a transfer. In it the guest answers the packets that were held for it, and takes a
// page fault at its first access to each page of its working set.
const warmUpPeriod = 2 * time.Second

// supervisePriority expedites the guest during a transfer and for warmUpPeriod after it. On a host that is short of
// CPU time, the guest would otherwise wait for its neighbors in every step of its pause, and after every throttle period.
func (i *instance) supervisePriority(expediter driver.Expediter) {
	var warmUpEnd <-chan time.Time
	for isExpedited := false; ; {
		expected := isExpedited
		select {
		case <-i.transferChanged:
			if expected, warmUpEnd = true, nil; !i.getState().IsInTransfer() {
				warmUpEnd = time.After(warmUpPeriod)
			}
		case <-warmUpEnd:
			expected = false
		case <-i.ctx.Done():
			return
		}
		if expected == isExpedited {
			continue
		}
		isExpedited = expected
		if err := expediter.SetExpedited(isExpedited); err != nil {
			i.logger.Debug("changing the CPU priority of the guest failed", "error", err)
		}
	}
}
