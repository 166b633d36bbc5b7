package overlay

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/route/overlay/tunnel"
)

// inputLimitInterval is the least time between two tunnel.KindInputLimit for one VM and sender.
const inputLimitInterval = 50 * time.Millisecond

type inputSender struct {
	host ids.HostID
	vm   ids.VMID
}

// inputMeter charges guests with the packets that they receive, and asks the gateways to drop what exceeds their shares. A drop on
// this host would come after the link, and would not slow a sender that ignores loss. Only the goroutine that reads the socket uses it.
type inputMeter struct {
	link   *linksched.Scheduler
	writer *tunnel.Writer
	// limitedSenders have been sent a limit since resetTime.
	limitedSenders map[inputSender]bool
	resetTime      time.Time
}

func (m *inputMeter) chargePackets(messages []tunnel.Message) {
	for _, message := range messages {
		if message.Kind != tunnel.KindToGuest {
			continue
		}
		if rateLimit := m.link.ChargeReceivedPacket(message.VM, tunnel.EstimateWireBytes(message.Payload)); rateLimit > 0 {
			m.sendLimit(inputSender{message.From, message.VM}, rateLimit)
		}
	}
}

func (m *inputMeter) sendLimit(sender inputSender, rateLimit int64) {
	if time.Since(m.resetTime) >= inputLimitInterval {
		m.limitedSenders, m.resetTime = map[inputSender]bool{}, time.Now()
	}
	if !m.limitedSenders[sender] {
		m.limitedSenders[sender] = true
		m.writer.AppendControl(sender.host, tunnel.NewInputLimit(sender.vm, rateLimit))
		m.writer.Flush()
	}
}
