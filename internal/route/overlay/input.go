package overlay

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
)

// packetRun is the packets of one VM under one route.
type packetRun struct {
	vm      ids.VMID
	epoch   ids.Epoch
	packets [][]byte
}

// inputBatch groups the packets of a batch by VM, so that each guest gets them in one call.
type inputBatch struct {
	endpoint *Endpoint
	// runs keeps the storage of its elements beyond its length. indexes has the index of each VM's last run.
	runs    []packetRun
	indexes map[ids.VMID]int
	// lastSenders holds the sender of each VM's latest packet. It is direct-mapped, and a collision costs only latency.
	lastSenders [1024]ids.HostID
}

// getInputInterval returns the time for which an agent with packingInterval collects the input of several gateways. An agent's
// CPU time follows the wake-ups of its guests, and each gateway's datagram would cause one (journal/packets/agent-wake-ups.md).
func getInputInterval(packingInterval time.Duration) time.Duration { return packingInterval * 4 / 3 }

// handleMessages dispatches a control record after the packets that precede it. It reports whether most of the batch's VMs
// get their packets from several gateways in turn, as they do without address pools.
func (b *inputBatch) handleMessages(messages []tunnel.Message) (isInterleaved bool) {
	runCount, senderChangeCount := 0, 0
	for _, message := range messages {
		if message.Kind == tunnel.KindToGuest {
			if lastSender := &b.lastSenders[message.VM%ids.VMID(len(b.lastSenders))]; *lastSender != message.From {
				*lastSender = message.From
				senderChangeCount++
			}
			b.endpoint.recordFlow(message)
			b.addPacket(message.Record)
		} else {
			runCount += b.dispatchRuns()
			b.endpoint.handleControlMessage(message)
		}
	}
	return 2*senderChangeCount > runCount+b.dispatchRuns()
}

func (b *inputBatch) addPacket(record tunnel.Record) {
	index, hasRun := b.indexes[record.VM]
	if !hasRun || b.runs[index].epoch != record.Epoch {
		index = len(b.runs)
		b.runs, b.indexes[record.VM] = slices.Grow(b.runs, 1)[:index+1], index
		b.runs[index] = packetRun{record.VM, record.Epoch, b.runs[index].packets[:0]}
	}
	b.runs[index].packets = append(b.runs[index].packets, record.Payload)
}

func (b *inputBatch) dispatchRuns() (runCount int) {
	for _, run := range b.runs {
		b.endpoint.dispatchPackets(run.vm, run.epoch, run.packets)
	}
	runCount, b.runs = len(b.runs), b.runs[:0]
	clear(b.indexes)
	return runCount
}

func (e *Endpoint) handleControlMessage(message tunnel.Message) {
	switch message.Kind {
	case tunnel.KindRedirectAck:
		for _, port := range e.getPorts(message.VM) {
			port.handleRedirectAck(message.From, message.Epoch)
		}
	case tunnel.KindEcho:
		if handler := e.echoHandler.Load(); handler != nil {
			(*handler)(message.From, message.Payload)
		}
	case tunnel.KindServiceProbe:
		e.writer.AppendControl(message.From, message.Record)
		e.writer.Flush()
	case tunnel.KindPing:
		e.gateways.recordPingReply(message.From, message.Epoch)
	case tunnel.KindClock:
		e.gateways.recordClock(message.From, time.Duration(message.Epoch))
	case tunnel.KindPermitAck, tunnel.KindPermitRequest:
		for _, port := range e.getPorts(message.VM) {
			port.handlePermitMessage(message)
		}
	case tunnel.KindStale:
		for _, port := range e.getPorts(message.VM) {
			port.handleStaleReport(message.Epoch)
		}
	}
}

// dispatchPackets chooses the oldest port that is not older than routeEpoch. While a VM migrates
// back to this host, the packets of its old route thus still reach the current owner.
func (e *Endpoint) dispatchPackets(vm ids.VMID, routeEpoch ids.Epoch, packets [][]byte) {
	for _, port := range e.getPorts(vm) {
		if port.epoch >= routeEpoch && port.receivePackets(packets) {
			return
		}
	}
	e.unroutableCount.Add(int64(len(packets)))
}
