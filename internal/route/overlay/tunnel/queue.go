package tunnel

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
)

// queueRetention is how long a Socket keeps the queue of a peer to which it sends nothing.
const queueRetention = time.Minute

// peerQueue holds the records of all VMs for one peer, as the plaintexts of datagrams. All writers of a Socket share it.
type peerQueue struct {
	host ids.HostID
	// peerInterval is the time.Duration that the peer has last asked for.
	peerInterval atomic.Int64
	// isRetired is set, under mu, when the Socket forgets the queue.
	isRetired atomic.Bool

	// sendMu is held from the removal of datagrams until the kernel has them, which keeps their order. It guards the
	// next fields, and is acquired before mu.
	sendMu        sync.Mutex
	address       netip.AddrPort
	addressExpiry time.Duration

	mu sync.Mutex
	// plaintexts holds the complete datagrams, which end at the offsets in ends, and then the partial one.
	plaintexts []byte
	ends       []int
	// lastKinds has the kind of the last record of each datagram.
	lastKinds   []Kind
	recordCount int
	// dueTime is the time on readClock from which the records may leave, and useTime that of the last send.
	dueTime, useTime time.Duration
	// hasControl is set while the queue holds a control record.
	hasControl bool
	// hasTimer is set while a writer has the queue in its waiting list.
	hasTimer bool
	path     pathState
}

func (q *peerQueue) getPartialSizeLocked() int {
	if len(q.ends) == 0 {
		return len(q.plaintexts)
	}
	return len(q.plaintexts) - q.ends[len(q.ends)-1]
}

func (q *peerQueue) completeDatagramLocked() {
	if q.getPartialSizeLocked() > 0 {
		q.ends = append(q.ends, len(q.plaintexts))
	}
}

// appendRecordLocked keeps the datagram of a control record within PathMTU, so that no black hole can take it.
func (q *peerQueue) appendRecordLocked(record Record, isControl bool) {
	maxSize, size := getMaxPlaintextSize(q.path.getMTU()), recordHeaderSize+len(record.Payload)
	if isControl || q.hasControl {
		maxSize = basePlaintextSize
	}
	if q.getPartialSizeLocked()+size > maxSize {
		q.completeDatagramLocked()
	}
	q.hasControl = q.hasControl || isControl
	if q.getPartialSizeLocked() == 0 {
		q.plaintexts, q.lastKinds = appendDatagramHeader(q.plaintexts), append(q.lastKinds, 0)
	}
	q.lastKinds[len(q.lastKinds)-1] = record.Kind
	q.plaintexts, q.recordCount = appendRecord(q.plaintexts, record), q.recordCount+1
}

// removeDatagramsLocked passes each datagram to consume, and returns the number of their records.
func (q *peerQueue) removeDatagramsLocked(consume func(plaintext []byte, lastKind Kind)) (recordCount int) {
	q.completeDatagramLocked()
	start := 0
	for index, end := range q.ends {
		consume(q.plaintexts[start:end], q.lastKinds[index])
		start = end
	}
	q.lastKinds = q.lastKinds[:0]
	recordCount, q.recordCount, q.plaintexts, q.ends, q.hasControl = q.recordCount, 0, q.plaintexts[:0], q.ends[:0], false
	return recordCount
}

func (q *peerQueue) retireIfIdle(now time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isRetired.Store(len(q.plaintexts) == 0 && now-q.useTime > queueRetention)
	return q.isRetired.Load()
}

// queueTable is safe for concurrent use. The zero value is empty.
type queueTable struct {
	mu     sync.RWMutex
	queues map[ids.HostID]*peerQueue
}

// getQueue returns nil if host has no queue.
func (t *queueTable) getQueue(host ids.HostID) *peerQueue {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.queues[host]
}

// ensureQueue retires the idle queues when it adds one.
func (t *queueTable) ensureQueue(host ids.HostID, now time.Duration) *peerQueue {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.queues[host] == nil {
		if t.queues == nil {
			t.queues = map[ids.HostID]*peerQueue{}
		}
		maps.DeleteFunc(t.queues, func(_ ids.HostID, queue *peerQueue) bool { return queue.retireIfIdle(now) })
		t.queues[host] = &peerQueue{host: host, useTime: now}
	}
	return t.queues[host]
}

func (t *queueTable) listQueues() []*peerQueue {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Values(t.queues))
}
