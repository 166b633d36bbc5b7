package gateway

import (
	"context"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

const (
	// shardQueueLength is the number of batches at which the receiver waits for a shard.
	shardQueueLength = 1024
	// maxInlineMessageCount is the size of the largest received batch that shows no backlog.
	maxInlineMessageCount = 8
	// staleReportInterval limits the reports about one VM's packets to their sender.
	staleReportInterval = 50 * time.Millisecond
)

type staleSender struct {
	host ids.HostID
	vm   ids.VMID
}

// messageBatch holds copies of messages, whose payloads are in storage.
type messageBatch struct {
	messages []tunnel.Message
	storage  []byte
}

// dispatchMessages passes copies of messages to their shards. It handles a few messages for idle
// shards itself, which saves waking their goroutines. It must be called by one goroutine.
func (f *forwarder) dispatchMessages(ctx context.Context, messages []tunnel.Message) {
	for index, message := range messages {
		shard := f.shards[uint64(message.VM)%uint64(len(f.shards))]
		if len(messages) <= maxInlineMessageCount && shard.unfinishedBatchCount.Load() == 0 {
			shard.handleMessages(messages[index : index+1])
			continue
		}
		if shard.pending == nil {
			shard.pending = f.freeBatches.Get().(*messageBatch)
			shard.unfinishedBatchCount.Add(1)
		}
		batch := shard.pending
		batch.storage = append(batch.storage, message.Payload...)
		message.Payload = batch.storage[len(batch.storage)-len(message.Payload):]
		batch.messages = append(batch.messages, message)
	}
	for _, shard := range f.shards {
		if shard.pending != nil {
			select {
			case shard.batches <- shard.pending:
			case <-ctx.Done():
			}
			shard.pending = nil
		}
	}
}

// runOutbound handles batches until ctx ends.
func (s *shard) runOutbound(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case batch := <-s.batches:
			s.handleMessages(batch.messages)
			s.unfinishedBatchCount.Add(-1)
			batch.messages, batch.storage = batch.messages[:0], batch.storage[:0]
			s.freeBatches.Put(batch)
		}
	}
}

func (s *shard) handleMessages(messages []tunnel.Message) {
	s.outboundMu.Lock()
	defer s.outboundMu.Unlock()
	for _, message := range messages {
		switch message.Kind {
		case tunnel.KindFromGuest:
			if s.outboundHeld.hasPackets(message.VM) || !s.tryOutboundLocked(message.VM, message) {
				s.outboundHeld.holdPacket(message.VM, message)
				workqueue.Notify(s.packetHeld)
			}
		case tunnel.KindAnnounce:
			if route, verdict := s.table.ObserveOwner(message.VM, message.From, message.Epoch); verdict == routelease.VerdictStale {
				s.staleAnnouncementCount.Add(1)
				s.reportStaleLocked(message.From, route)
			}
		case tunnel.KindProbe:
			s.fences.probes.recordPacketProbe(message.From)
		case tunnel.KindEcho:
			s.replyLocked(message.From, message.Record)
		case tunnel.KindRedirect:
			if owner, ok := message.GetRedirectOwner(); ok {
				s.table.ObserveOwner(message.VM, owner, message.Epoch)
				// The acknowledgement must follow every packet that used the older route.
				for _, other := range s.shards {
					other.flushInbound()
				}
				s.replyLocked(message.From, tunnel.Record{Kind: tunnel.KindRedirectAck, VM: message.VM, Epoch: message.Epoch})
			}
		}
	}
	s.flushRepliesLocked()
}

// tryOutboundLocked forwards or rejects a guest's packet, or returns false if its VM has no lease.
func (s *shard) tryOutboundLocked(_ ids.VMID, message tunnel.Message) bool {
	source, destination, ok := tunnel.ParseAddresses(message.Payload)
	if !ok {
		s.invalidCount.Add(1)
		return true
	}
	isForGuest := s.path.network.Contains(destination)
	route, verdict := s.fences.judgePacket(message)
	switch {
	case verdict == routelease.VerdictNoLease:
		return false
	case verdict == routelease.VerdictStale:
		s.staleCount.Add(1)
		s.reportStaleLocked(message.From, route)
	case source != route.Address:
		s.invalidCount.Add(1)
	case isForGuest:
		s.inboundMu.Lock()
		s.routeInboundLocked(destination, message)
		s.inboundMu.Unlock()
		s.needsFlush = true
	case s.queue.writePacket(message.Payload):
		s.countForwarded(message.Payload)
	default:
		s.writeFailureCount.Add(1)
	}
	return true
}

func (s *shard) reportStaleLocked(host ids.HostID, route routelease.Route) {
	if time.Since(s.lastReportReset) > staleReportInterval {
		clear(s.reportedSenders)
		s.lastReportReset = time.Now()
	}
	sender := staleSender{host, route.VM}
	if _, isReported := s.reportedSenders[sender]; !isReported {
		s.reportedSenders[sender] = struct{}{}
		s.replyLocked(host, tunnel.Record{Kind: tunnel.KindStale, VM: route.VM, Epoch: route.Epoch})
	}
}

// replyLocked requires outboundMu.
func (s *shard) replyLocked(to ids.HostID, record tunnel.Record) {
	s.inboundMu.Lock()
	defer s.inboundMu.Unlock()
	s.writer.Append(to, record)
	s.needsFlush = true
}

// flushRepliesLocked requires outboundMu.
func (s *shard) flushRepliesLocked() {
	if s.needsFlush {
		s.needsFlush = false
		s.flushInbound()
	}
}
