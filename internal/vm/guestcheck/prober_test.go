package guestcheck

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var testGuestAddress = netip.MustParseAddr("10.200.0.9")

// probeScriptedGuest probes a guest that loses every other packet, and sends each byte of response twice.
func probeScriptedGuest(t *testing.T, response string) error {
	prober, packetCount, sentCount := NewProber(testGuestAddress), 0, 0
	server := connection{localPort: 80, deliver: func(packets [][]byte) { prober.FilterOutput(packets) }}
	ctx, cancel := context.WithTimeoutCause(t.Context(), time.Hour, ErrNoAnswer)
	defer cancel()
	return prober.ProbePort(ctx, func(packets [][]byte) {
		header, payload, _ := parseSegment(packets[0])
		server.remote = netip.AddrPortFrom(netip.AddrFrom4([4]byte(localAddress)), header.SourcePort)
		server.receiveNext = header.Sequence + uint32(len(payload))
		switch packetCount++; {
		case packetCount%2 == 1:
		case header.Flags == flagSYN:
			server.receiveNext++
			server.sendSegment(flagSYN|flagACK, 1<<32-1, nil)
		case sentCount < len(response):
			for range 2 {
				server.sendSegment(flagACK, uint32(sentCount), []byte{response[sentCount]})
			}
			sentCount++
		}
	}, 80, "/health")
}

func TestStatusDecidesDespiteLossAndDuplicates(t *testing.T) {
	for response, expected := range map[string]string{
		"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok":              "<nil>",
		"HTTP/1.1 302 Found\r\n\r\n":                                  "<nil>",
		"HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 503 Failed\r\n\r\n": "HTTP status 503",
		"-ERR\r\n": "malformed",
		"":         "no answer",
	} {
		synctest.Test(t, func(t *testing.T) {
			if err := probeScriptedGuest(t, response); !strings.Contains(fmt.Sprint(err), expected) {
				t.Errorf("response %q gives %v, expected %s", response, err, expected)
			}
		})
	}
}

func FuzzGuestOutput(f *testing.F) {
	seed := connection{remote: netip.MustParseAddrPort("169.254.0.1:2000"), deliver: func(packets [][]byte) { f.Add(packets[0]) }}
	seed.sendSegment(flagACK, 0, []byte("data"))
	f.Add(make([]byte, ipHeaderSize))
	f.Fuzz(func(t *testing.T, packet []byte) {
		prober := NewProber(testGuestAddress)
		if others := prober.FilterOutput([][]byte{packet, nil}); len(others)+len(prober.input) != 2 {
			t.Fatalf("%d of 2 packets passed and %d were taken", len(others), len(prober.input))
		}
		c := connection{remote: netip.AddrPortFrom(testGuestAddress, 80), isAccepted: true, unacknowledged: []byte("GET"), deliver: func([][]byte) {}}
		if header, payload, ok := parseSegment(packet); ok && c.handleSegment(header, payload) == nil && int(c.receiveNext) != len(c.unread) {
			t.Fatalf("%d bytes were acknowledged, and %d received", c.receiveNext, len(c.unread))
		}
	})
}
