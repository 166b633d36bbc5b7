package apiproxy

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

// listenAsAgent returns a member whose API port is open, and that accepts nothing yet.
func listenAsAgent(t *testing.T, id ids.HostID) (membership.Member, net.Listener) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	address := listener.Addr().(*net.TCPAddr).AddrPort()
	return membership.Member{ID: id, Role: membership.RoleAgent, Address: netip.AddrPortFrom(address.Addr(), address.Port()-PortOffset)}, listener
}

func TestClientReachesTheAgentBehindASilentOne(t *testing.T) {
	silent, _ := listenAsAgent(t, 1)
	answering, listener := listenAsAgent(t, 2)
	answering.Leaving = true // It is tried last.
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			_, _ = io.Copy(connection, connection)
		}
	}()
	fleet := membership.NewStatic()
	fleet.Join(silent)
	client, relayed := net.Pipe()
	defer client.Close()
	go relayConnection(t.Context(), relayed, silent.Address.Addr(), fleet.Join(answering))
	_ = client.SetDeadline(time.Now().Add(30 * time.Second))
	for _, expected := range []string{"opening", "request"} {
		actual := make([]byte, len(expected))
		_, err := io.WriteString(client, expected)
		if err == nil {
			_, err = io.ReadFull(client, actual)
		}
		if err != nil || string(actual) != expected {
			t.Fatalf("the echo is %q with error %v, expected %q", actual, err, expected)
		}
	}
}
