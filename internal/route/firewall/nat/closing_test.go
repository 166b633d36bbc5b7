package nat

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFlowsThatOneEndHasLeftGiveUpTheirPorts(t *testing.T) {
	const portCount = 960
	for name, test := range map[string]struct {
		// The guest's packet follows the remote end's.
		remoteFlags, guestFlags byte
		releaseDelay            time.Duration
	}{
		"an ACK crosses a RST":       {tcpFlagRST, tcpFlagACK, 0},
		"only the guest has closed":  {tcpFlagACK, tcpFlagACK | tcpFlagFIN, halfClosedTimeout * time.Second},
		"only the server has closed": {tcpFlagACK | tcpFlagFIN, tcpFlagACK, halfClosedTimeout * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			translator := newTranslator(sharedBlock, true)
			for index := range uint16(portCount) {
				port := sendFrom(translator, 30000+index, player, tcpFlagACK)
				translateInput(translator, buildPacket(player, getPublic(port), test.remoteFlags))
				sendFrom(translator, 30000+index, player, test.guestFlags)
			}
			if port := sendFrom(translator, 9, player, tcpFlagSYN); port != 0 && test.releaseDelay > 0 {
				t.Errorf("%s: a flow has given up port %d at once", name, port)
			}
			if time.Sleep(test.releaseDelay); sendFrom(translator, 10, player, tcpFlagSYN) == 0 {
				t.Errorf("%s: a new flow has no port after %v", name, test.releaseDelay)
			}
		})
	}
}
