package gateway

import (
	"log/slog"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

// maxMissedProbeCount allows for one lost datagram, and for one that waits in the fence socket.
const maxMissedProbeCount = 2

// probeMonitor finds the agents whose probes reach the packet socket but not the fence socket. Its
// methods are safe for concurrent use.
type probeMonitor struct {
	members membership.Directory
	logger  *slog.Logger

	mu sync.Mutex
	// missedCounts holds the probes on the packet socket since each agent's last on the fence socket.
	missedCounts map[ids.HostID]int
}

// resetAgent follows a probe on the fence socket.
func (m *probeMonitor) resetAgent(agent ids.HostID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.missedCounts, agent)
}

func (m *probeMonitor) recordPacketProbe(agent ids.HostID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.missedCounts[agent]++; m.missedCounts[agent] == maxMissedProbeCount+1 {
		member, _ := m.members.GetMember(agent)
		m.logger.Warn("an agent cannot reach the fence port, so a backlog delays its changes of owner; allow UDP to the gateway's port + 3 (7403)", "agent", member.Name)
	}
}

func (m *probeMonitor) countBlockedAgents() (count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, missedCount := range m.missedCounts {
		if missedCount > maxMissedProbeCount {
			count++
		}
	}
	return count
}

// removeAgentIfDead is a callback for membership.Gossip.Subscribe.
func (m *probeMonitor) removeAgentIfDead(agent ids.HostID) {
	if member, _ := m.members.GetMember(agent); !member.Alive {
		m.resetAgent(agent)
	}
}
