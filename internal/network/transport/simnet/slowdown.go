package simnet

import (
	"time"

	"evac/internal/base/ids"
)

// A lost segment is sent again after a timeout that doubles between these bounds, as on Linux with the transport's options.
const (
	minRetransmissionTimeout = 50 * time.Millisecond
	maxRetransmissionTimeout = time.Second
)

// Slowdown describes a host that is slow but not partitioned. The zero value is healthy.
type Slowdown struct {
	// LossFraction, below 1, of the packets from and to the host are lost.
	LossFraction float64
	// DatagramsPerSecond, unless zero, is the capacity of the host's link. Its packets are lost in the proportion by which
	// the host has exceeded that in the previous second.
	DatagramsPerSecond int
	// PacketsPerSecond, unless zero, is the rate at which a deep queue passes on the packets that the host sends.
	PacketsPerSecond int
	// MinQueueDelay is the length at which other traffic keeps that queue.
	MinQueueDelay time.Duration
	// DatagramDelay is added to the datagrams that the host sends.
	DatagramDelay time.Duration
	// StallPeriod, unless zero, starves the host's process: it reads its packets only for StallRunTime at the start of each period.
	StallPeriod time.Duration
}

// StallRunTime is the part of Slowdown.StallPeriod for which the process runs.
const StallRunTime = 50 * time.Millisecond

// ExtendDelay returns the time after which the process handles an event that is due after delay.
func (s Slowdown) ExtendDelay(delay time.Duration) time.Duration {
	if s.StallPeriod == 0 {
		return delay
	}
	if phase := time.Duration(time.Now().Add(delay).UnixNano()) % s.StallPeriod; phase >= StallRunTime {
		return delay + s.StallPeriod - phase
	}
	return delay
}

// SetSlowdown applies to the later packets of host, until Heal.
func (n *Network) SetSlowdown(host ids.HostID, slowdown Slowdown) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.slowdowns[host] = slowdown
}

// GetSlowdown returns the current slowdown of host.
func (n *Network) GetSlowdown(host ids.HostID) Slowdown {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.slowdowns[host]
}

// datagramMeter counts the datagrams that a host sends.
type datagramMeter struct {
	second                                  int64
	totalCount, currentCount, previousCount int
}

func (m datagramMeter) advanceTime() datagramMeter {
	switch second := time.Now().Unix(); second {
	case m.second:
		return m
	case m.second + 1:
		return datagramMeter{second: second, totalCount: m.totalCount, previousCount: m.currentCount}
	default:
		return datagramMeter{second: second, totalCount: m.totalCount}
	}
}

func (n *Network) countDatagramLocked(from ids.HostID) {
	meter := n.meters[from].advanceTime()
	meter.totalCount++
	meter.currentCount++
	n.meters[from] = meter
}

// GetDatagramCount returns the number of datagrams that host has sent, lost ones included.
func (n *Network) GetDatagramCount(host ids.HostID) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.meters[host].totalCount
}

func (n *Network) getLossFractionLocked(host ids.HostID) float64 {
	slowdown := n.slowdowns[host]
	if slowdown.DatagramsPerSecond == 0 {
		return slowdown.LossFraction
	}
	offeredCount := max(n.meters[host].advanceTime().previousCount, 1)
	return max(slowdown.LossFraction, 1-float64(slowdown.DatagramsPerSecond)/float64(offeredCount))
}

func (n *Network) drawLossLocked(from, to ids.HostID) bool {
	fraction := max(n.getLossFractionLocked(from), n.getLossFractionLocked(to))
	return fraction > 0 && n.random.Float64() < fraction
}

func (n *Network) drawDatagramDelayLocked(from, to ids.HostID) (delay time.Duration, isLost bool) {
	queueDelay, isDropped := n.enqueuePacketLocked(from)
	return n.slowdowns[to].ExtendDelay(queueDelay + n.drawLatencyLocked() + n.slowdowns[from].DatagramDelay), n.drawLossLocked(from, to) || isDropped
}

func (n *Network) drawSegmentDelayLocked(from, to ids.HostID, queueDelay time.Duration) time.Duration {
	delay := queueDelay + n.drawLatencyLocked()
	for timeout := minRetransmissionTimeout; n.drawLossLocked(from, to); timeout = min(2*timeout, maxRetransmissionTimeout) {
		delay += timeout
	}
	return n.slowdowns[to].ExtendDelay(delay)
}
