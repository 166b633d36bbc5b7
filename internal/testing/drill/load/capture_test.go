package load

import (
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/vishvananda/netlink"

	"evac/internal/testing/drill/history"
)

func TestCaptureIgnoresOnlyTheGivenInterface(t *testing.T) {
	loopback, err := netlink.LinkByName("lo")
	if err == nil {
		err = netlink.LinkSetUp(loopback)
	}
	if err != nil {
		t.Fatal(err)
	}
	// The refusal of a connection is a segment from the service port.
	address := netip.MustParseAddrPort("127.9.9.9:6379")
	for ignoredInterface, isExpected := range map[string]bool{"": true, "lo": false} {
		capture, err := openCapture(ignoredInterface)
		if err != nil {
			t.Fatal(err)
		}
		go capture.readPackets(t.Context())
		if connection, err := net.Dial("tcp", address.String()); err == nil {
			connection.Close()
		}
		record, err := capture.finishCapture()
		isCaptured := slices.ContainsFunc(record.Flows, func(flow history.PacketFlow) bool { return flow.Address == address.Addr().String() })
		if err != nil || isCaptured != isExpected {
			t.Errorf("ignored interface %q: captured is %v, expected %v; error %v", ignoredInterface, isCaptured, isExpected, err)
		}
	}
}
