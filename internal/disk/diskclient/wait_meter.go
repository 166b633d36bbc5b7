package diskclient

import (
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
)

const (
	// slowRequestDuration is the latency from which a request is logged.
	slowRequestDuration = time.Second
	// These limit the log records of one host about such requests.
	slowRequestLogRate, slowRequestLogBurstCount = 2, 20
)

// waitCause is what keeps a device from completing its oldest round.
type waitCause uint8

const (
	// waitForNothing is the state of an idle device.
	waitForNothing waitCause = iota
	waitForAttachment
	waitForMember
	waitForMemberChange
	waitForCommitLimit
	waitForStayingHosts
	waitForMemberLink
	waitCauseCount
)

// waitCauseKeys has the log key of each cause. The time of an idle device belongs to the local link, the CPU or the blocks of a read.
var waitCauseKeys = [waitCauseCount]string{"other", "attachment", "member", "member_change", "commit_limit", "staying_hosts", "member_link"}

// waitTotals has the time that a device has spent on each cause until sampleTime.
type waitTotals struct {
	durations  [waitCauseCount]time.Duration
	sampleTime time.Time
	// lastMember is the host of the latest waitForMember that has lasted a tick, or zero.
	lastMember ids.HostID
}

// waitMeter attributes the time of a device to causes. It is safe for concurrent use.
type waitMeter struct {
	mu     sync.Mutex
	cause  waitCause
	totals waitTotals
}

func (m *waitMeter) advanceLocked() {
	now := time.Now()
	m.totals.durations[m.cause] += now.Sub(m.totals.sampleTime)
	m.totals.sampleTime = now
}

// setCause keeps waitTotals.lastMember if member is zero.
func (m *waitMeter) setCause(cause waitCause, member ids.HostID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if cause != m.cause {
		m.advanceLocked()
		m.cause = cause
	}
	if member != 0 {
		m.totals.lastMember = member
	}
}

func (m *waitMeter) getTotals() waitTotals {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advanceLocked()
	return m.totals
}

// classifyWait returns the first condition of canCommit that the oldest round lacks, and the member that has been late for a tick.
func (p *pipeline) classifyWait() (cause waitCause, member ids.HostID) {
	switch r := p.getOldestRound(); {
	case r == nil && len(p.pause.endTimes) > 0:
		return waitForMemberLink, 0
	case r == nil:
		return waitForNothing, 0
	case !r.isAcknowledgedBy(p.members.required):
		if r.tick > 0 {
			member = p.members.required[slices.IndexFunc(p.members.required, r.isMissingOn)].Host
		}
		if p.members.isProposing {
			return waitForMemberChange, member
		}
		return waitForMember, member
	case !p.isWithinLimit(r):
		return waitForCommitLimit, 0
	}
	return waitForStayingHosts, 0
}

// logSlowRequest takes the totals at the start of a request that has just ended.
func (d *Device) logSlowRequest(operation string, start waitTotals) {
	duration := time.Since(start.sampleTime)
	if duration < slowRequestDuration || !d.client.slowRequestLogs.TrySpend() {
		return
	}
	node, end := d.client.node, d.waits.getTotals()
	attributes := []any{"disk", d.disk, "operation", operation, "duration", duration.Round(time.Millisecond)}
	for cause, key := range waitCauseKeys {
		if wait := (end.durations[cause] - start.durations[cause]).Round(time.Millisecond); wait > 0 {
			attributes = append(attributes, key, wait)
		}
	}
	node.Logger.Info("a disk request was slow", append(attributes, "last_late_member", end.lastMember, "members", listHosts(d.getRecord().Log.Members),
		"common_delay", node.Hosts.Liveness.GetCommonDelay(), "timeout_factor", node.Hosts.Liveness.GetTimeoutFactor())...)
}
