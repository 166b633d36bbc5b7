package gateway

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
)

const (
	// A VM may queue maxBurstBytes, which covers the backlog of a gateway that was frozen. Once its queue
	// has not been empty for maxBurstDuration, it sends more than its share, and may queue maxStandingBytes.
	maxBurstBytes    = 4 << 20
	maxBurstDuration = 100 * time.Millisecond
	maxStandingBytes = 256 << 10
	// While all queues together exceed maxTotalBytes, a VM may queue only minQueueBytes.
	minQueueBytes = 16 << 10
	// quantumMessageCount is the number of messages of one VM that are handled in turn.
	quantumMessageCount = 8
	// maxIdleQueueBytes and maxIdleQueueCount limit the storage that is kept for reuse.
	maxIdleQueueBytes = 128 << 10
	maxIdleQueueCount = 512
	// queuedHeaderSize covers the sender, the epoch, the kind and the payload length.
	queuedHeaderSize = 8 + 8 + 1 + 2
)

// vmQueue holds the encoded messages of one VM in storage[offset:].
type vmQueue struct {
	vm        ids.VMID
	storage   []byte
	offset    int
	startTime time.Time
	next      *vmQueue
}

// fairQueue serves the messages of VMs in round robin, and those of one VM in order. Only droppedCount
// is safe for concurrent use. The zero value is empty.
type fairQueue struct {
	queues map[ids.VMID]*vmQueue
	// first and last are the ends of the list of queues, none of which is empty.
	first, last  *vmQueue
	idle         []*vmQueue
	byteCount    int
	droppedCount atomic.Int64
}

func (q *fairQueue) isEmpty() bool { return q.first == nil }

// countStandingQueues returns the number of VMs that exceed their share.
func (q *fairQueue) countStandingQueues() (count int) {
	for queue, now := q.first, time.Now(); queue != nil; queue = queue.next {
		if now.Sub(queue.startTime) > maxBurstDuration {
			count++
		}
	}
	return count
}

// pushMessages queues copies of messages. It drops packets beyond their VM's limit, and other
// messages beyond twice maxBurstBytes.
func (q *fairQueue) pushMessages(messages []tunnel.Message) {
	now, droppedCount, limit := time.Now(), int64(0), 0
	var queue *vmQueue
	for i := range messages {
		message := &messages[i]
		if queue == nil || queue.vm != message.VM {
			if queue, limit = q.ensureQueue(message.VM, now), maxBurstBytes; q.byteCount > maxTotalBytes {
				limit = minQueueBytes
			} else if now.Sub(queue.startTime) > maxBurstDuration {
				limit = maxStandingBytes
			}
		}
		length := len(queue.storage) - queue.offset
		if (message.Kind == tunnel.KindFromGuest || message.Kind == tunnel.KindToGuest) && length >= limit || length >= 2*maxBurstBytes {
			droppedCount++
			continue
		}
		if queue.offset > length {
			queue.storage, queue.offset = append(queue.storage[:0], queue.storage[queue.offset:]...), 0
		}
		storage := binary.LittleEndian.AppendUint64(queue.storage, uint64(message.From))
		storage = binary.LittleEndian.AppendUint64(storage, uint64(message.Epoch))
		storage = binary.LittleEndian.AppendUint16(append(storage, byte(message.Kind)), uint16(len(message.Payload)))
		queue.storage = append(storage, message.Payload...)
		q.byteCount += queuedHeaderSize + len(message.Payload)
	}
	if droppedCount > 0 {
		q.droppedCount.Add(droppedCount)
	}
}

func (q *fairQueue) ensureQueue(vm ids.VMID, now time.Time) *vmQueue {
	queue := q.queues[vm]
	if queue != nil {
		return queue
	}
	if count := len(q.idle); count > 0 {
		queue, q.idle = q.idle[count-1], q.idle[:count-1]
	} else {
		queue = new(vmQueue)
	}
	if q.queues == nil {
		q.queues = map[ids.VMID]*vmQueue{}
	}
	*queue = vmQueue{vm: vm, storage: queue.storage[:0], startTime: now}
	q.queues[vm] = queue
	q.appendQueue(queue)
	return queue
}

func (q *fairQueue) appendQueue(queue *vmQueue) {
	if q.first == nil {
		q.first = queue
	} else {
		q.last.next = queue
	}
	q.last, queue.next = queue, nil
}

// popMessages passes about maxCount messages to handle, which must not retain them or use q.
func (q *fairQueue) popMessages(maxCount int, handle func(tunnel.Message)) {
	for maxCount > 0 && q.first != nil {
		queue := q.first
		q.first = queue.next
		for count := 0; count < quantumMessageCount && queue.offset < len(queue.storage); count++ {
			data := queue.storage[queue.offset:]
			size := queuedHeaderSize + int(binary.LittleEndian.Uint16(data[17:]))
			handle(tunnel.Message{From: ids.HostID(binary.LittleEndian.Uint64(data)), Record: tunnel.Record{
				Kind: tunnel.Kind(data[16]), VM: queue.vm, Epoch: ids.Epoch(binary.LittleEndian.Uint64(data[8:])), Payload: data[queuedHeaderSize:size],
			}})
			queue.offset, q.byteCount, maxCount = queue.offset+size, q.byteCount-size, maxCount-1
		}
		if queue.offset < len(queue.storage) {
			q.appendQueue(queue)
			continue
		}
		delete(q.queues, queue.vm)
		if cap(queue.storage) <= maxIdleQueueBytes && len(q.idle) < maxIdleQueueCount {
			q.idle = append(q.idle, queue)
		}
	}
}
