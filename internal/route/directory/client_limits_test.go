package directory

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/miekg/dns"
)

func TestOneClientCannotUseAllConnections(t *testing.T) {
	inner, err := net.Listen("tcp4", "127.53.0.6:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := &limitedListener{Listener: inner}
	defer listener.Close()
	const share, greedy, other = 128, "127.53.0.7", "127.53.0.8"
	for index := range share + 2 {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(greedy)}}
		if index > share {
			dialer.LocalAddr = &net.TCPAddr{IP: net.ParseIP(other)}
		}
		client, err := dialer.Dial("tcp4", inner.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		if index == share {
			continue
		}
		accepted, err := listener.Accept()
		if err != nil || accepted.RemoteAddr().String() != client.LocalAddr().String() {
			t.Fatalf("connection %d was not the next to be accepted; the error is %v", index, err)
		}
		defer accepted.Close()
	}
}

// Only the end that sends the first FIN enters TIME-WAIT.
func TestVMAsResolverLeavesNoSocketInTimeWait(t *testing.T) {
	listener, err := net.Listen("tcp4", "127.53.0.9:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go resolver{netip.MustParseAddrPort(listener.Addr().String()), "tcp"}.exchangeQuery(t.Context(), new(dns.Msg).SetQuestion("example.org.", dns.TypeA))
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	connection := dns.Conn{Conn: accepted}
	query, err := connection.ReadMsg()
	if err == nil {
		err = connection.WriteMsg(new(dns.Msg).SetReply(query))
	}
	if err == nil {
		_, err = io.ReadAll(accepted)
	}
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection has ended with %v, expected a reset", err)
	}
}
