package supervisor

import (
	"evac/internal/base/workqueue"
	"evac/internal/control/lifecycle"
)

// packetOverheadBytes approximates the overlay's headers for one guest packet.
const packetOverheadBytes = 100

// countWireBytes adds packets to two counters and to InstanceStatus.PacketBytes, and returns their part of the latter.
func (i *instance) countWireBytes(packetCounter, byteCounter Counter, packets [][]byte) int {
	wireBytes := len(packets)*packetOverheadBytes + i.activity.countPackets(packetCounter, byteCounter, packets)
	i.packetBytes.Add(int64(wireBytes))
	return wireBytes
}

// waitForPacketShare reports whether the guest's share of the link has room for packets. The output of a
// guest that is parking is neither delayed nor dropped, because either would lengthen its pause.
func (i *instance) waitForPacketShare(packets [][]byte) bool {
	delay, isAdmitted := i.Transport.GetScheduler().AdmitPackets(i.key.VM, i.countWireBytes(CounterSentPackets, CounterSentBytes, packets))
	return delay == 0 || i.getState().Guest != lifecycle.GuestRunning || isAdmitted && workqueue.Sleep(i.ctx, delay) == nil
}

// updateLinkLimitLocked must precede a use of the state's interference.
func (i *instance) updateLinkLimitLocked() {
	switch isSlowed := i.Transport.GetScheduler().IsGuestSlowed(i.key.VM); {
	case isSlowed && !i.state.IsLinkLimited:
		i.dispatchEventLocked(lifecycle.Event{Kind: lifecycle.LinkLimitStarted})
	case !isSlowed && i.state.IsLinkLimited:
		i.dispatchEventLocked(lifecycle.Event{Kind: lifecycle.LinkLimitEnded})
	}
}
