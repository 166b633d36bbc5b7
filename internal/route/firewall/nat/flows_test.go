package nat

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestResetShortensTheTimeoutOnlyIfTheGuestSendsNoMore(t *testing.T) {
	for _, isResetIgnored := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			translator := newTranslator(sharedBlock, true)
			port := sendFrom(translator, 30000, player, tcpFlagACK)
			translateInput(translator, buildPacket(player, getPublic(port), tcpFlagRST))
			translateInput(translator, buildPacket(player, getPublic(port), tcpFlagACK))
			if isResetIgnored {
				sendFrom(translator, 30000, player, tcpFlagACK)
			}
			time.Sleep(time.Hour)
			if hasFlow := translateInput(translator, buildPacket(player, getPublic(port), tcpFlagACK)) != nil; hasFlow != isResetIgnored {
				t.Errorf("with isResetIgnored=%t, hasFlow is %t after an hour", isResetIgnored, hasFlow)
			}
		})
	}
}

func TestUnansweredFlowsGiveWayWhenNoPortOrSlotIsFree(t *testing.T) {
	const portCount = 960
	for _, tcpFlags := range []byte{tcpFlagSYN, isUDP} {
		for _, flowCount := range []int{portCount, MaxFlowCount} {
			for _, isAnswered := range []bool{true, false} {
				synctest.Test(t, func(t *testing.T) {
					translator := newTranslator(sharedBlock, true)
					for index := range flowCount {
						guestPort, remote := uint16(30000+index), netip.AddrPortFrom(player.Addr(), player.Port()+uint16(index/portCount))
						if port := sendFrom(translator, guestPort, remote, tcpFlags); isAnswered {
							translateInput(translator, buildPacket(remote, getPublic(port), tcpFlags|tcpFlagACK))
							if tcpFlags != isUDP {
								sendFrom(translator, guestPort, remote, tcpFlagACK)
							}
						}
					}
					if port := sendFrom(translator, 9, player, tcpFlags); port != 0 {
						t.Errorf("%d new flows with flags %#x have given up port %d", flowCount, tcpFlags, port)
					}
					time.Sleep(10 * time.Second)
					if port := sendFrom(translator, 9, player, tcpFlags); (port == 0) != isAnswered {
						t.Errorf("beside %d flows with flags %#x and isAnswered=%t, a new one has port %d", flowCount, tcpFlags, isAnswered, port)
					}
				})
			}
		}
	}
}
