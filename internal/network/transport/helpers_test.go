package transport_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"go.uber.org/goleak"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var echoMethod = transport.Method[[]byte, []byte]{Name: "echo"}

func handleEcho(_ context.Context, _ ids.HostID, request []byte) ([]byte, error) { return request, nil }

// cluster is a simulated network. hosts[id] has HostID id; hosts[0] is nil.
type cluster struct {
	*simnet.Network
	hosts []*transport.Transport
}

func runCluster(t *testing.T, hostCount int, linkRate int64, test func(t *testing.T, c cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster{simnet.New(1), make([]*transport.Transport, hostCount+1)}
		defer c.Close()
		for host := 1; host <= hostCount; host++ {
			scheduler := linksched.New(linkRate)
			defer scheduler.Close()
			var err error
			c.hosts[host], err = c.NewPacedTransport(ids.HostID(host), scheduler)
			requireError(t, err, nil)
			echoMethod.Handle(c.hosts[host], handleEcho)
		}
		test(t, c)
	})
}

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func openStreamPair(t testing.TB, from, to *transport.Transport, class linksched.Class) (dialer, acceptor *transport.Stream) {
	t.Helper()
	accepted := make(chan *transport.Stream, 1)
	to.HandleStream("pair", func(_ ids.HostID, stream *transport.Stream) { accepted <- stream })
	dialer, err := from.OpenStream(t.Context(), to.GetHost(), "pair", class)
	requireError(t, err, nil)
	return dialer, <-accepted
}
