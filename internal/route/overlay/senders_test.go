package overlay

import (
	"bytes"
	"net/netip"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
)

func TestPortOrdersOnlyTheEpochsOfOneSender(t *testing.T) {
	original := []byte{0: 0x45, 12: 10, 200, 0, 17, 10, 200, 0, 18}
	port := &Port{address: netip.AddrFrom4([4]byte(original[16:]))}
	for _, step := range []struct {
		vm          ids.VMID
		epoch       ids.Epoch
		isDelivered bool
	}{{1, 5, true}, {1, 7, true}, {1, 5, false}, {1, 7, true}, {2, 1, true}, {2, 1 << 16, true}} {
		packet, isDelivered := bytes.Clone(original), false
		tunnel.AddSenderTag(packet, step.vm, step.epoch)
		port.deliver = func(packets [][]byte) { isDelivered = bytes.Equal(packets[0], original) }
		if port.deliverPacketsLocked([][]byte{packet}); isDelivered != step.isDelivered {
			t.Errorf("delivery is %t in step %+v", isDelivered, step)
		}
	}
}
