package transport

import (
	"bytes"
	"net"
	"net/netip"
	"testing"

	"evac/internal/format/version"
	"evac/internal/network/pki"
	"evac/internal/network/record"
)

func FuzzDecodedFrameEncodesToItsInput(f *testing.F) {
	f.Add(append(frame{kind: frameRequest, value: 7, name: "echo", payload: []byte("ab")}.appendHeader(nil), "ab"...))
	f.Add(bytes.Repeat([]byte{0xff}, 300))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := (&frameReader{source: bytes.NewReader(data)}).readFrame()
		if encoded := append(decoded.appendHeader(nil), decoded.payload...); err == nil && !bytes.HasPrefix(data, encoded) {
			t.Errorf("input %x encodes as %x", data, encoded)
		}
	})
}

func TestListenerRequiresClientCertificate(t *testing.T) {
	authority, err := pki.CreateAuthority(pki.Settings{})
	if err != nil {
		t.Fatal(err)
	}
	server, err := New(Config{Host: 1, Address: netip.MustParseAddrPort("127.0.0.1:0"), Authority: authority})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	for _, hasCertificate := range []bool{true, false} {
		config := authority.GetDialerTLSConfig(2, 1)
		config.NextProtos = ListProtocols(version.Supported)
		if !hasCertificate {
			config.GetClientCertificate = nil
		}
		socket, err := net.Dial("tcp", server.GetAddress().String())
		if err != nil {
			t.Fatal(err)
		}
		conn, handshake := newSecureConn(socket, config, record.Client)
		if err = handshake.Handshake(); err == nil {
			err = conn.switchToRecords(handshake)
		}
		if err == nil {
			err = conn.writeFrames(frame{kind: frameHello, payload: []byte(socket.LocalAddr().String())}, frame{kind: frameRequest, name: "unknown"})
		}
		if err == nil {
			_, err = conn.readFrame()
		}
		if (err == nil) != hasCertificate {
			t.Errorf("with certificate %t, the request ended with error %v", hasCertificate, err)
		}
		conn.Close()
	}
}
