package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"evac/internal/base/ids"
)

func TestSocketTimeoutsFollowTheDelayOfThePeer(t *testing.T) {
	listener, err := SystemNetwork{}.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := SystemNetwork{}.Dial(t.Context(), listener.Addr().(*net.TCPAddr).AddrPort())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	var local Transport
	local.congestion.Store(&Congestion{DelayFactor: 1})
	local.scaleSocketTimeouts(socket, 2)
	conn := socket.(*systemConn)
	for _, test := range []struct {
		congestion Congestion
		factor     time.Duration
	}{
		{Congestion{DelayFactor: 4}, 4},
		{Congestion{DelayFactor: 2, PeerDelayFactors: map[ids.HostID]int{2: 8}}, 8},
		{Congestion{DelayFactor: 1, PeerDelayFactors: map[ids.HostID]int{3: 8}}, 1},
	} {
		local.congestion.Store(&test.congestion)
		conn.checkAcknowledgments(time.Now())
		ackTimeout, limit := conn.getAckTimeout(), time.Duration(conn.retransmissionLimit.Load())
		if ackTimeout != test.factor*callAckTimeout || limit != test.factor*maxRetransmissionTimeout {
			t.Errorf("%+v gives the timeouts %v and %v, expected a factor of %d", test.congestion, ackTimeout, limit, test.factor)
		}
	}
}
