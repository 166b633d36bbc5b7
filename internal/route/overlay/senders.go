package overlay

import (
	"maps"
	"slices"
	"time"

	"evac/internal/route/overlay/tunnel"
)

// senderRetention is TCP's maximum segment lifetime. It also bounds the effect of two VMs with one address and ordered tags.
const senderRetention = 2 * time.Minute

// senderTable holds the tag of the latest packet that a port has delivered from each address. The zero value is empty.
type senderTable struct {
	senders   map[[4]byte]senderState
	pruneTime time.Time
}

type senderState struct {
	tag          tunnel.SenderTag
	deliveryTime time.Time
}

// acceptTag returns false if a later epoch of the sender has been accepted.
func (t *senderTable) acceptTag(source [4]byte, tag tunnel.SenderTag, now time.Time) bool {
	if now.Sub(t.pruneTime) > senderRetention {
		t.pruneTime = now
		maps.DeleteFunc(t.senders, func(_ [4]byte, state senderState) bool { return now.Sub(state.deliveryTime) > senderRetention })
	}
	if latest, found := t.senders[source]; found && tag.IsBefore(latest.tag) {
		return false
	}
	if t.senders == nil {
		t.senders = map[[4]byte]senderState{}
	}
	t.senders[source] = senderState{tag, now}
	return true
}

// deliverPacketsLocked removes the tags, and drops the packets of an instance whose successor the guest has heard. Such a
// packet was delayed after its gateway's check. Unlike an expiry, this order holds wherever a process is stopped.
func (p *Port) deliverPacketsLocked(packets [][]byte) {
	packets = slices.DeleteFunc(packets, p.rejectPacketLocked)
	for _, packet := range packets {
		if tunnel.HasSenderTag(packet) {
			tunnel.RemoveSenderTag(packet, p.address)
		}
	}
	if len(packets) > 0 {
		p.deliver(packets)
	}
}

// rejectPacketLocked reports whether a later epoch of the packet's sender has passed this port, and otherwise records its tag.
func (p *Port) rejectPacketLocked(packet []byte) bool {
	return tunnel.HasSenderTag(packet) && !p.senders.acceptTag([4]byte(packet[12:]), tunnel.GetSenderTag(packet), time.Now())
}

// recordFlow leaves the tag in the packet, which a port may hold or forward.
func (e *Endpoint) recordFlow(message tunnel.Message) {
	if !tunnel.HasSenderTag(message.Payload) {
		e.flows.recordInput(message.From, message.Payload)
	} else if ports := e.getPorts(message.VM); len(ports) > 0 {
		var buffer [64]byte // The longest IPv4 header and two ports.
		headers := buffer[:copy(buffer[:], message.Payload)]
		tunnel.RemoveSenderTag(headers, ports[len(ports)-1].address)
		e.flows.recordInput(message.From, headers)
	}
}
