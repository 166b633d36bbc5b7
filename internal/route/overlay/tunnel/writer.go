package tunnel

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/vm/driver"
)

const (
	// maxQueuedBytes is the amount of records for one peer at which Append sends.
	maxQueuedBytes = 56 << 10
	// addressCacheDuration is how long a queue keeps the address of its peer.
	addressCacheDuration = 100 * time.Millisecond
)

// Writer appends records to the queues of its Socket, and sends those that are due. Its owner must call HandleTimer
// whenever the timer's descriptor is readable. It is safe for concurrent use, but each busy thread should have its own.
type Writer struct {
	socket *Socket
	timer  *timer
	// receivedCounts is that of the Receiver of the same queue.
	sentCounts, receivedCounts kindCounters

	mu    sync.Mutex
	peers map[ids.HostID]*writerPeer
	// appended holds the peers with a record since the last Flush.
	appended []*writerPeer
	// waiting holds the queues that this writer must send when they are due. timerTime is the first such time, or zero.
	waiting   []*peerQueue
	timerTime time.Duration
	batch     *sendBatch
	// plaintext is the buffer for datagrams that bypass the queues.
	plaintext []byte
}

// writerPeer is what one Writer has appended to a queue since its last Flush.
type writerPeer struct {
	queue               *peerQueue
	hasRecord, isUrgent bool
}

// Append queues a copy of record, whose payload must not exceed driver.MTU. After the next Flush, it leaves within the
// packing interval.
func (w *Writer) Append(to ids.HostID, record Record) { w.appendRecord(to, record, false) }

// AppendControl is Append for a record that leaves with the next Flush, behind all records for to that any writer has appended.
func (w *Writer) AppendControl(to ids.HostID, record Record) { w.appendRecord(to, record, true) }

func (w *Writer) appendRecord(to ids.HostID, record Record, isControl bool) {
	if len(record.Payload) > driver.MTU {
		w.socket.sendFailureCount.Add(1)
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	peer := w.lockPeerQueueLocked(to)
	peer.queue.appendRecordLocked(record, isControl)
	isLong := len(peer.queue.plaintexts) >= maxQueuedBytes
	peer.queue.mu.Unlock()
	if !peer.hasRecord {
		w.appended = append(w.appended, peer)
	}
	peer.hasRecord, peer.isUrgent = true, peer.isUrgent || isControl
	if isLong {
		w.sendQueueLocked(peer.queue, readClock(), true)
	}
}

// lockPeerQueueLocked returns with the mutex of the peer's queue held.
func (w *Writer) lockPeerQueueLocked(host ids.HostID) *writerPeer {
	for {
		if peer := w.peers[host]; peer != nil {
			if peer.queue.mu.Lock(); !peer.queue.isRetired.Load() {
				return peer
			}
			peer.queue.mu.Unlock()
		}
		maps.DeleteFunc(w.peers, func(_ ids.HostID, peer *writerPeer) bool { return peer.queue.isRetired.Load() })
		w.peers[host] = &writerPeer{queue: w.socket.queues.ensureQueue(host, readClock())}
	}
}

// Flush passes the appended records that are due to the kernel, and sets the timer for the others. While the send buffer
// is full, an agent blocks and a gateway drops them.
func (w *Writer) Flush() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.appended) == 0 {
		return
	}
	now := readClock()
	for _, peer := range w.appended {
		w.sendQueueLocked(peer.queue, now, peer.isUrgent)
		peer.hasRecord, peer.isUrgent = false, false
	}
	w.appended = w.appended[:0]
}

// Expedite makes the next Flush send the records that this writer has appended for peers, whether or not they are due.
func (w *Writer) Expedite(peers []ids.HostID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, host := range peers {
		if peer := w.peers[host]; peer != nil && peer.hasRecord {
			peer.isUrgent = true
		}
	}
}

// FlushAll passes all records of all writers to the kernel, whether or not they are due.
func (w *Writer) FlushAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := readClock()
	for _, queue := range w.socket.queues.listQueues() {
		w.sendQueueLocked(queue, now, true)
	}
}

// GetTimerDescriptor returns the descriptor to poll. It is valid until the socket is closed.
func (w *Writer) GetTimerDescriptor() int { return w.timer.fd }

// HandleTimer sends the records that have become due.
func (w *Writer) HandleTimer() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.clearExpiry()
	now, waiting := readClock(), w.waiting
	// Each queue that is not due is appended again, at or before its old index.
	w.waiting, w.timerTime = waiting[:0], 0
	for _, queue := range waiting {
		queue.mu.Lock()
		queue.hasTimer = false
		queue.mu.Unlock()
		w.sendQueueLocked(queue, now, false)
	}
}

// sendQueueLocked sends the records of q if they are due or isUrgent is set.
func (w *Writer) sendQueueLocked(q *peerQueue, now time.Duration, isUrgent bool) {
	if !w.claimQueueLocked(q, now, isUrgent) {
		return
	}
	q.sendMu.Lock()
	defer q.sendMu.Unlock()
	q.mu.Lock()
	if len(q.plaintexts) == 0 {
		q.mu.Unlock()
		return
	}
	probedMTUs := q.path.startRound(now, len(q.plaintexts))
	round := q.path.round
	q.useTime = now
	recordCount := q.removeDatagramsLocked(func(plaintext []byte, lastKind Kind) { w.sealDatagramLocked(q.host, plaintext, lastKind) })
	q.mu.Unlock()
	w.socket.intervals.recordCount.Add(int64(recordCount))
	if now >= q.addressExpiry || !q.address.IsValid() {
		q.address, q.addressExpiry = w.socket.resolveAddress(q.host, PortOffset), now+addressCacheDuration
	}
	w.socket.sendFailureCount.Add(int64(w.sendBatchLocked(q.host, q.address)))
	if len(probedMTUs) > 0 {
		w.sendProbesLocked(q, round, probedMTUs)
	}
}

// claimQueueLocked reports whether the caller must send q now. Otherwise it makes sure that a timer covers the records. It
// does not wait for another writer's system call.
func (w *Writer) claimQueueLocked(q *peerQueue, now time.Duration, isUrgent bool) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case len(q.plaintexts) == 0 || isUrgent:
		// An urgent caller also waits for the records that another writer is sending.
		return isUrgent
	case now >= q.dueTime:
		q.dueTime = getNextSlot(now, max(w.socket.intervals.updateInterval(now), time.Duration(q.peerInterval.Load())))
		return true
	case !q.hasTimer:
		q.hasTimer, w.waiting = true, append(w.waiting, q)
		if w.timerTime == 0 || q.dueTime < w.timerTime {
			w.timerTime = q.dueTime
			w.timer.setDelay(q.dueTime - readClock())
		}
	}
	return false
}

func (w *Writer) sealDatagramLocked(to ids.HostID, plaintext []byte, lastKind Kind) {
	w.sentCounts[lastKind].Add(1)
	setRequestedInterval(plaintext, w.socket.intervals.getInterval())
	w.batch.data = w.socket.sealer.Seal(append(w.batch.data, byte(GetChannel(w.socket.config.Host))), plaintext, to)
	w.batch.ends = append(w.batch.ends, len(w.batch.data))
}

// sendBatchLocked returns the number of datagrams that it could not send.
func (w *Writer) sendBatchLocked(to ids.HostID, address netip.AddrPort) (failureCount int) {
	count, wireBytes := len(w.batch.ends), len(w.batch.data)+len(w.batch.ends)*wireOverheadBytes
	if failureCount = w.batch.sendDatagrams(address); failureCount < count {
		w.socket.intervals.sentCount.Add(int64(count - failureCount))
		if scheduler := w.socket.config.Scheduler; scheduler != nil {
			scheduler.RecordSent(linksched.ClassGuestIO, to, wireBytes)
		}
	}
	return failureCount
}

// sendRecordLocked sends record in a datagram of its own.
func (w *Writer) sendRecordLocked(to ids.HostID, address netip.AddrPort, record Record) (failureCount int) {
	w.plaintext = appendRecord(appendDatagramHeader(w.plaintext[:0]), record)
	w.sealDatagramLocked(to, w.plaintext, record.Kind)
	return w.sendBatchLocked(to, address)
}

// sendProbesLocked uses the socket of the other datagrams, and so their route. It requires q.sendMu too.
func (w *Writer) sendProbesLocked(q *peerQueue, round ids.Epoch, mtus []int) {
	w.batch.socket.setFragmentation(false)
	defer w.batch.socket.setFragmentation(true)
	for _, mtu := range mtus {
		payload := binary.LittleEndian.AppendUint16(nil, uint16(mtu))
		if mtu > PathMTU {
			payload = append(payload, make([]byte, getMaxPlaintextSize(mtu)-datagramHeaderSize-recordHeaderSize-len(payload))...)
		}
		// The kernel refuses a probe that exceeds the MTU which it knows.
		w.sendRecordLocked(q.host, q.address, Record{Kind: kindPathProbe, Epoch: round, Payload: payload})
	}
}

// SendFence sends record to both sockets of each gateway.
func (w *Writer) SendFence(gateways []ids.HostID, record Record) {
	w.mu.Lock()
	for _, gateway := range gateways {
		w.socket.sendFailureCount.Add(int64(w.sendRecordLocked(gateway, w.socket.resolveAddress(gateway, FencePortOffset), record)))
	}
	w.mu.Unlock()
	for _, gateway := range gateways {
		w.AppendControl(gateway, record)
	}
	w.Flush()
}
