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
}

// handleMessages dispatches a control record after the packets that precede it.
func (b *inputBatch) handleMessages(messages []tunnel.Message) {
	for _, message := range messages {
		if message.Kind == tunnel.KindToGuest {
			b.endpoint.recordFlow(message)
			b.addPacket(message.Record)
		} else {
			b.dispatchRuns()
			b.endpoint.handleControlMessage(message)
		}
	}
	b.dispatchRuns()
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

func (b *inputBatch) dispatchRuns() {
	for _, run := range b.runs {
		b.endpoint.dispatchPackets(run.vm, run.epoch, run.packets)
	}
	b.runs = b.runs[:0]
	clear(b.indexes)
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
