package health

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
)

const (
	// slowDrainTickCount is how long a confirmed slowness lasts before the first hosts drain, and the time between two batches.
	slowDrainTickCount = int(time.Minute / workqueue.TickInterval)
	// hostsPerSlowDrain is the size of the fleet per host of a batch.
	hostsPerSlowDrain = 100
)

func (m *Monitor) advanceSlownessLocked() {
	m.symptoms[KindHostSlow] = nil
	if detail := m.Liveness.DescribeSlowness(); detail != "" {
		batchIndex := findSlowDrainBatch(m.Members.ListMembers(), m.Transport.GetHost())
		m.symptoms[KindHostSlow] = &symptom{detail: detail, extraTickCount: (1 + batchIndex) * slowDrainTickCount}
		// The hosts that leave a common overload last have no fault of their own.
		if m.isWidespread(KindHostSlow) {
			m.trackers[KindHostSlow].confirmedTickCount = 0
		}
	}
}

// findSlowDrainBatch orders the slow hosts by ID, so that they agree without messages. Drains add load, and
// many at once could make their targets slow too.
func findSlowDrainBatch(members []membership.Member, local ids.HostID) int {
	precedingCount := 0
	for _, member := range members {
		if member.ID < local && member.Conditions&(1<<KindHostSlow) != 0 {
			precedingCount++
		}
	}
	return precedingCount / max(1, len(members)/hostsPerSlowDrain)
}
