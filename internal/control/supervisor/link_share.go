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

// sendPackets is driver.Config.SendPackets. It passes on the guest's output, except for that to its router.
func (i *instance) sendPackets(packets [][]byte) (finish func()) {
	request, output := i.requests.BeginRequest(), i.prober.FilterOutput(packets)
	delay, isAdmitted := i.Transport.GetScheduler().AdmitPackets(i.key.VM, i.countWireBytes(CounterSentPackets, CounterSentBytes, output))
	if delay == 0 {
		i.sendAdmittedPackets(output)
		i.requests.EndRequest(request)
		return nil
	}
	return func() {
		// The output of a guest that is parking is neither delayed nor dropped, because either would lengthen its pause.
		if i.getState().Guest != lifecycle.GuestRunning || isAdmitted && workqueue.Sleep(i.ctx, delay) == nil {
			i.sendAdmittedPackets(output)
		}
		i.requests.EndRequest(request)
	}
}

func (i *instance) sendAdmittedPackets(packets [][]byte) {
	i.firewall.RecordOutput(packets)
	i.clients.RecordOutput(packets)
	i.sendToOverlay(packets)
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
