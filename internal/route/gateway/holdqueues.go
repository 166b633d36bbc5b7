package gateway

import (
	"bytes"
	"sync/atomic"
	"time"

	"evac/internal/route/overlay/tunnel"
)

const (
	// maxHoldDuration covers a new route and an election in an address group.
	maxHoldDuration = 3 * time.Second
	maxQueueBytes   = 4 << 20
	maxTotalBytes   = 64 << 20
	// Beyond maxSharedBytes, a queue may hold only minQueueBytes, so that a few flooded VMs leave the rest to all others.
	maxSharedBytes = maxTotalBytes * 3 / 4
	// maxQueueCount limits the work of one retry.
	maxQueueCount = 16384
	// Addresses that no known VM has share a small budget, because a scan gives each a queue, and every retry visits all queues.
	maxUnknownQueueCount, maxUnknownQueueBytes = 128, 128 << 10
	// heldPacketOverheadBytes approximates the memory of a heldPacket without its payload.
	heldPacketOverheadBytes = 120
)

type heldPacket struct {
	message     tunnel.Message
	arrivalTime time.Time
}

func (p heldPacket) getSize() int { return len(p.message.Payload) + heldPacketOverheadBytes }

type holdQueue struct {
	packets   []heldPacket
	byteCount int
	isUnknown bool
}

// holdQueues keeps packets that have no valid route, in order per key. Only the atomic counts are safe for
// concurrent use. The zero value is empty.
type holdQueues[Key comparable] struct {
	queues            map[Key]*holdQueue
	byteCount         int
	unknownQueueCount int

	heldCount, droppedCount atomic.Int64
}

func (h *holdQueues[Key]) hasPackets(key Key) bool { return h.queues[key] != nil }

// holdPacket queues a copy of message, or drops it if a limit is reached.
func (h *holdQueues[Key]) holdPacket(key Key, message tunnel.Message) {
	h.appendPacket(key, message, false)
}

// holdUnknownPacket is holdPacket for a key that may belong to no VM.
func (h *holdQueues[Key]) holdUnknownPacket(key Key, message tunnel.Message) {
	h.appendPacket(key, message, true)
}

func (h *holdQueues[Key]) getQueueLimit(isUnknown bool) (byteCount int) {
	switch {
	case h.byteCount > maxSharedBytes:
		return minQueueBytes
	case isUnknown:
		return maxUnknownQueueBytes
	}
	return maxQueueBytes
}

func (h *holdQueues[Key]) appendPacket(key Key, message tunnel.Message, isUnknown bool) {
	packet := heldPacket{message, time.Now()}
	queue, size := h.queues[key], packet.getSize()
	lacksQueue := queue == nil && (len(h.queues) >= maxQueueCount || isUnknown && h.unknownQueueCount >= maxUnknownQueueCount)
	if lacksQueue || h.byteCount+size > maxTotalBytes || queue != nil && queue.byteCount+size > h.getQueueLimit(isUnknown) {
		h.droppedCount.Add(1)
		return
	}
	if queue == nil {
		if h.queues == nil {
			h.queues = make(map[Key]*holdQueue)
		}
		queue = &holdQueue{isUnknown: isUnknown}
		if h.queues[key] = queue; isUnknown {
			h.unknownQueueCount++
		}
	}
	h.heldCount.Add(1)
	packet.message.Payload = bytes.Clone(message.Payload)
	queue.packets = append(queue.packets, packet)
	queue.byteCount += size
	h.byteCount += size
}

// retryPackets drops expired packets and offers the others to consume, in order, until it returns
// false for a key. It reports whether packets remain.
func (h *holdQueues[Key]) retryPackets(consume func(Key, tunnel.Message) bool) bool {
	for key := range h.queues {
		h.retryQueue(key, consume)
	}
	return len(h.queues) > 0
}

// retryQueue is retryPackets for one key.
func (h *holdQueues[Key]) retryQueue(key Key, consume func(Key, tunnel.Message) bool) {
	if queue := h.queues[key]; queue != nil {
		for now := time.Now(); len(queue.packets) > 0; {
			packet := queue.packets[0]
			if now.Sub(packet.arrivalTime) > maxHoldDuration {
				h.droppedCount.Add(1)
			} else if !consume(key, packet.message) {
				break
			}
			queue.packets[0] = heldPacket{}
			queue.packets = queue.packets[1:]
			queue.byteCount -= packet.getSize()
			h.byteCount -= packet.getSize()
		}
		if len(queue.packets) == 0 {
			if delete(h.queues, key); queue.isUnknown {
				h.unknownQueueCount--
			}
		}
	}
}
