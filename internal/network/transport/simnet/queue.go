package simnet

import (
	"time"

	"evac/internal/base/ids"
)

// maxQueueDelay is the depth of a link with Slowdown.PacketsPerSecond. It drops the packets that would wait longer.
const maxQueueDelay = 3 * time.Second

// linkQueue is the outbound queue of one host.
type linkQueue struct {
	emptyTime   time.Time
	packetCount int
}

// enqueuePacketLocked returns the time for which a packet waits in the queue of the host.
func (n *Network) enqueuePacketLocked(from ids.HostID) (delay time.Duration, isDropped bool) {
	slowdown, queue := n.slowdowns[from], n.queues[from]
	if slowdown.PacketsPerSecond == 0 {
		return 0, false
	}
	delay = max(time.Until(queue.emptyTime), slowdown.MinQueueDelay) + time.Second/time.Duration(slowdown.PacketsPerSecond)
	if queue.packetCount++; delay <= maxQueueDelay {
		queue.emptyTime = time.Now().Add(delay)
	}
	n.queues[from] = queue
	return delay, delay > maxQueueDelay
}

// enqueueSegmentLocked queues a segment and its acknowledgment. It returns the time until each of them arrives.
func (n *Network) enqueueSegmentLocked(from, to ids.HostID) (delay, roundTrip time.Duration) {
	delay, isDropped := n.enqueuePacketLocked(from)
	if isDropped {
		delay += maxRetransmissionTimeout
	}
	ackDelay, _ := n.enqueuePacketLocked(to)
	return delay, delay + ackDelay
}

// GetPacketCount returns the number of datagrams, segments and acknowledgments that host has sent over a link with
// Slowdown.PacketsPerSecond, dropped ones included.
func (n *Network) GetPacketCount(host ids.HostID) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.queues[host].packetCount
}
