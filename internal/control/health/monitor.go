// Package health finds out what a host that still sends heartbeats cannot do: reach the gateways,
// exchange full-size data with other agents, store data, start guests, read its notices and keep pace with its peers.
//
// Each host checks itself. A failing check is a symptom, and a tracker turns it into a Condition with a
// Severity, which package hostcontrol applies. Guests move only after other hosts have confirmed that
// they lack the symptom, and never while most hosts are degraded.
//
// No network check has a timeout, because a saturated link or a starved process would exceed it. A
// round of probes counts against a path only if control probes that were sent behind it have returned.
// An idle host sends one probe to a gateway and one to an agent per second, whatever the size of the fleet.
// The probes that follow a failure share one budget, so a host with many failed paths takes longer to examine them.
//
// The storage check syncs one block every 4 s. A symptom is confirmed if most of the answers of up to comparedHostCount hosts
// lack it. Some kinds have further rules:
//   - KindGatewayUnreachable evacuates at most 1% of the hosts, or two, at once, because an overloaded gateway loses a few
//     hosts at a time. The others follow after a minute of confirmation. A host that has lost less than half of the gateways
//     waits longer: 15 s more for one of twelve. It also waits while that gateway has lost and regained more than that number
//     of hosts within a minute.
//   - KindLargePacketsLost reduces TCP segments to 536 bytes, so that disks and migrations work again.
//   - KindPeersUnreachable suspends the heartbeats if the other hosts have TCP connections, which causes a failover.
//   - KindHostSlow follows three late timers in a row, 5 s or more of heartbeat loss with most peers, or 30 s in which the
//     host's replicas confirm at least a quarter of a writer's writes after 200 ms or more and 8 times later than the others.
//   - KindDriverUnusable is not reported for a driver that was never installed, although placement avoids the host for it.
//
// A host that lacks CPU time or loses packets distrusts its own timeouts. It hands over its Raft leaderships, and waits up to
// liveness.MaxTimeoutFactor times as long, at most a minute, before it removes a disk replica or gives up a migration target.
// It sends API clients to another agent for changes, and names itself as the cause of a failed call.
//
// A timer is late after 300 ms, and the agent lacks CPU time while over a quarter of its timers are. KindLargePacketsLost is
// not detected if packets of 576 bytes are lost too, and neither is packet loss on an empty host.
package health

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport"
	"evac/internal/vm/driver"
)

const (
	// routineTickCount is the period of the probes of a healthy host.
	routineTickCount = 2
	// minNoticeFailureCount polls must fail in a row.
	minNoticeFailureCount = 3
)

// Config holds the monitor's dependencies.
type Config struct {
	FS                                          vfs.FS
	DataDirectory, RaftDirectory, DiskDirectory string
	// Ballast is in RaftDirectory.
	Ballast   *Ballast
	Transport *transport.Transport
	Members   membership.Directory
	Liveness  *liveness.Monitor
	Overlay   Overlay
	Drivers   map[string]driver.Driver
	Logger    *slog.Logger
}

// Monitor checks the local host. It is safe for concurrent use.
type Monitor struct {
	Config
	ctx      context.Context
	cancel   context.CancelFunc
	group    sync.WaitGroup
	onChange func([]Condition)

	// mu guards the fields below. It is not held during file access or a call.
	mu        sync.Mutex
	tickCount int
	symptoms  [kindCount]*symptom
	trackers  [kindCount]tracker
	// isComparing is set while other hosts are asked about a symptom.
	isComparing [kindCount]bool
	gatewayCheck
	peerCheck
	storageCheck
	drivers            map[string]*driverState
	noticeFailureCount int
	restartLoopEnd     time.Time
}

// New returns a monitor that checks nothing until Start. The caller must call Close.
func New(config Config) *Monitor {
	m := &Monitor{Config: config, gatewayCheck: newGatewayCheck(), peerCheck: newPeerCheck(), drivers: map[string]*driverState{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	for kind := range Kind(kindCount) {
		m.trackers[kind].Kind = kind
	}
	for name := range config.Drivers {
		m.drivers[name] = &driverState{}
	}
	m.Overlay.HandleEchoes(m.handleEcho)
	m.Transport.HandlePathProbe(m.handlePathProbe)
	exchangeMethod.Handle(m.Transport, m.handleExchange)
	compareMethod.Handle(m.Transport, m.handleCompare)
	return m
}

// Start begins the checks. It calls onChange with the conditions after each change, one call at a time.
func (m *Monitor) Start(onChange func([]Condition)) {
	m.onChange = onChange
	m.recordAgentStart()
	m.advanceTick()
	m.repeatCheck(workqueue.TickInterval, m.advanceTick)
	m.repeatCheck(storageCheckInterval, m.checkStorage)
	m.repeatCheck(driverCheckInterval, m.checkDrivers)
}

func (m *Monitor) repeatCheck(interval time.Duration, check func()) {
	m.group.Go(func() {
		for delay := workqueue.TickInterval; workqueue.Sleep(m.ctx, workqueue.AlignDelay(delay)) == nil; delay = interval {
			check()
		}
	})
}

// Close stops the checks.
func (m *Monitor) Close() {
	m.cancel()
	m.group.Wait()
}

// ListConditions returns the host's current conditions.
func (m *Monitor) ListConditions() []Condition {
	m.mu.Lock()
	defer m.mu.Unlock()
	return listConditions(m.trackers[:])
}

// RecordNoticePoll takes the result of one poll of the cloud's metadata service.
func (m *Monitor) RecordNoticePoll(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.noticeFailureCount++; err == nil {
		m.noticeFailureCount, m.symptoms[KindNoticesUnreadable] = 0, nil
	} else if m.noticeFailureCount >= minNoticeFailureCount {
		m.symptoms[KindNoticesUnreadable] = &symptom{detail: err.Error()}
	}
}

// advanceTick is the only clock of the network checks, so a freeze of the process counts as one round.
func (m *Monitor) advanceTick() {
	m.mu.Lock()
	m.tickCount++
	previous, now := listConditions(m.trackers[:]), time.Now()
	m.advancePeersLocked(m.advanceGatewaysLocked())
	m.advanceStorageLocked()
	m.advanceSlownessLocked()
	if now.After(m.restartLoopEnd) {
		m.symptoms[KindAgentRestarting] = nil
	}
	for kind, current := range m.symptoms {
		tracked := &m.trackers[kind]
		tracked.advanceTick(current, now, m.isWidespread)
		// An overload of a gateway can become evident while the host waits.
		needsComparison := !tracked.isConfirmed || Kind(kind) == KindGatewayUnreachable && tracked.Severity < SeverityEvacuated
		if current != nil && needsComparison && !m.isComparing[kind] && rules[kind].confirmed > rules[kind].initial {
			m.isComparing[kind] = true
			m.group.Go(func() { m.confirmSymptom(Kind(kind), current.targets) })
		}
	}
	conditions := listConditions(m.trackers[:])
	m.mu.Unlock()
	if !slices.Equal(conditions, previous) {
		m.onChange(conditions)
	}
}
