package gateway

import (
	"log/slog"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

const (
	// fenceBlockTimeout is how long an agent's probes must reach only the packet socket. Agents probe both sockets every
	// 5 s, so this is the fourth probe in a row. A count alone would be reached by a backlog of the packet socket.
	fenceBlockTimeout = 14 * time.Second
	// maxProbeGap is the most that the time between two probes counts. A longer gap is a stall of either node.
	maxProbeGap = 6 * time.Second
)

// probeRun describes an agent's probes on the packet socket since its last one on the fence socket.
type probeRun struct {
	lastTime time.Time
	duration time.Duration
}

func (r probeRun) isBlocked() bool { return r.duration >= fenceBlockTimeout }

// probeMonitor finds the agents whose probes reach the packet socket but not the fence socket. Its
// methods are safe for concurrent use.
type probeMonitor struct {
	members membership.Directory
	logger  *slog.Logger

	mu           sync.Mutex
	runs         map[ids.HostID]probeRun
	blockedCount int
}

func newProbeMonitor(members membership.Directory, logger *slog.Logger) *probeMonitor {
	return &probeMonitor{members: members, logger: logger, runs: map[ids.HostID]probeRun{}}
}

// resetAgent follows a probe on the fence socket.
func (m *probeMonitor) resetAgent(agent ids.HostID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.runs[agent].isBlocked() {
		m.blockedCount--
	}
	delete(m.runs, agent)
}

// recordPacketProbe logs only the first of the agents that are blocked together, because a firewall usually blocks all.
func (m *probeMonitor) recordPacketProbe(agent ids.HostID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	run := probeRun{lastTime: time.Now()}
	previous, hasPrevious := m.runs[agent]
	if hasPrevious {
		run.duration = previous.duration + min(run.lastTime.Sub(previous.lastTime), maxProbeGap)
	}
	if m.runs[agent] = run; previous.isBlocked() || !run.isBlocked() {
		return
	}
	if m.blockedCount++; m.blockedCount == 1 {
		m.logger.Warn("an agent cannot reach the fence port, so a backlog delays its changes of owner; allow UDP to the gateway's port + 3 (7403)",
			"agent", membership.GetName(m.members, agent))
	}
}

func (m *probeMonitor) countBlockedAgents() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.blockedCount
}

// removeAgentIfDead is a callback for membership.Gossip.Subscribe.
func (m *probeMonitor) removeAgentIfDead(agent ids.HostID) {
	if member, _ := m.members.GetMember(agent); !member.Alive {
		m.resetAgent(agent)
	}
}
