package overlay

import (
	"testing"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
)

func TestInputIsInterleavedOnlyIfVMsChangeTheirSenders(t *testing.T) {
	input := &inputBatch{endpoint: &Endpoint{}, indexes: map[ids.VMID]int{}}
	for index, step := range []struct {
		// senders holds the sender of one packet to each VM.
		senders  []ids.HostID
		expected bool
	}{
		{[]ids.HostID{1, 1, 2, 2}, true},
		{[]ids.HostID{1, 1, 2, 2}, false}, // Each VM has the gateway of its pool.
		{[]ids.HostID{3, 1, 2, 2}, false},
		{[]ids.HostID{2, 2, 1, 2}, true},
		{nil, false},
	} {
		var messages []tunnel.Message
		for vm, sender := range step.senders {
			messages = append(messages, tunnel.Message{From: sender, Record: tunnel.Record{Kind: tunnel.KindToGuest, VM: ids.VMID(vm), Payload: buildTCPPacket(1)}})
		}
		if isInterleaved := input.handleMessages(messages); isInterleaved != step.expected {
			t.Errorf("batch %d is interleaved: %t, expected %t", index, isInterleaved, step.expected)
		}
	}
}
