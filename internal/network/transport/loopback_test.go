package transport_test

import (
	"io"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

func createAuthority(t testing.TB) *pki.Authority {
	authority, err := pki.CreateAuthority(pki.Settings{})
	requireError(t, err, nil)
	return authority
}

// startLoopbackHost resolves every peer to seed, which may be nil.
func startLoopbackHost(t testing.TB, host ids.HostID, authority *pki.Authority, seed *transport.Transport) *transport.Transport {
	config := transport.Config{Host: host, Address: netip.MustParseAddrPort("127.0.0.1:0"), Authority: authority}
	if seed != nil {
		config.Resolve = func(ids.HostID) (netip.AddrPort, bool) { return seed.GetAddress(), true }
	}
	started, err := transport.New(config)
	requireError(t, err, nil)
	t.Cleanup(func() { started.Close() })
	echoMethod.Handle(started, handleEcho)
	return started
}

func TestJoinedHostIsReachableAtItsAnnouncedAddress(t *testing.T) {
	authority := createAuthority(t)
	seed := startLoopbackHost(t, 1, authority, nil)
	token, err := authority.CreateJoinToken(time.Hour)
	requireError(t, err, nil)
	received, err := pki.Join(t.Context(), netip.Addr{}, pki.Node{Token: token + "\n", IsStable: true}, []string{seed.GetAddress().String()})
	requireError(t, err, nil)
	joined := startLoopbackHost(t, 2, received, seed)
	_, err = echoMethod.Call(t.Context(), joined, 1, nil)
	requireError(t, err, nil)
	_, err = echoMethod.Call(t.Context(), seed, 2, nil)
	requireError(t, err, nil)
}

func TestJoinRejectsModifiedAndForeignTokens(t *testing.T) {
	authority := createAuthority(t)
	addresses := []string{startLoopbackHost(t, 1, authority, nil).GetAddress().String()}
	token, _ := authority.CreateJoinToken(time.Hour)
	_, err := pki.Join(t.Context(), netip.Addr{}, pki.Node{Token: token[:len(token)-8] + "AAAAAAAA"}, addresses)
	requireError(t, err, pki.ErrRejected)
	foreignToken, _ := createAuthority(t).CreateJoinToken(time.Hour)
	if _, err := pki.Join(t.Context(), netip.Addr{}, pki.Node{Token: foreignToken}, addresses); err == nil {
		t.Error("the token of another cluster was accepted")
	}
}

func TestDialerRejectsOtherHostAndOtherCluster(t *testing.T) {
	authority := createAuthority(t)
	seed := startLoopbackHost(t, 1, authority, nil)
	_, err := echoMethod.Call(t.Context(), startLoopbackHost(t, 2, authority, seed), 3, nil)
	requireError(t, err, transport.ErrUnreachable)
	_, err = echoMethod.Call(t.Context(), startLoopbackHost(t, 2, createAuthority(t), seed), 1, nil)
	requireError(t, err, transport.ErrUnreachable)
}

// A socket that is not read looks to its peer like that of a frozen process.
func TestConnectionSurvivesZeroWindow(t *testing.T) {
	t.Parallel()
	listener, err := transport.SystemNetwork{}.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	requireError(t, err, nil)
	defer listener.Close()
	writer, err := transport.SystemNetwork{}.Dial(t.Context(), netip.MustParseAddrPort(listener.Addr().String()))
	requireError(t, err, nil)
	defer writer.Close()
	reader, err := listener.Accept()
	requireError(t, err, nil)
	defer reader.Close()
	time.AfterFunc(3500*time.Millisecond, func() { _, _ = io.Copy(io.Discard, reader) })
	_, err = writer.Write(make([]byte, 64<<20))
	requireError(t, err, nil)
}

func TestEitherEndLimitsSegments(t *testing.T) {
	var network transport.SystemNetwork
	listener, err := network.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	requireError(t, err, nil)
	defer listener.Close()
	for _, limitedEnd := range []string{"listener", "neither", "dialer"} {
		network.LimitListener(listener, limitedEnd == "listener")
		dial := network.Dial
		if limitedEnd == "dialer" {
			dial = network.DialLimited
		}
		dialed, err := dial(t.Context(), netip.MustParseAddrPort(listener.Addr().String()))
		requireError(t, err, nil)
		accepted, err := listener.Accept()
		requireError(t, err, nil)
		otherEnd := accepted
		if limitedEnd == "listener" {
			otherEnd = dialed
		}
		socket, err := otherEnd.(syscall.Conn).SyscallConn()
		requireError(t, err, nil)
		requireError(t, socket.Control(func(descriptor uintptr) {
			if segmentBytes, _ := syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG); (segmentBytes > 536) != (limitedEnd == "neither") {
				t.Errorf("limited end %s: the other end sends segments of %d bytes", limitedEnd, segmentBytes)
			}
		}), nil)
		dialed.Close()
		accepted.Close()
	}
}
